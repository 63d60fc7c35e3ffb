#include <algorithm>
#include <ranges>

#include "cluster.h"
#include "draw.h"
#include "workloads.h"

namespace tidepool::simulation {
namespace {

// An open version and its expected content.
class CheckedVersion {
 public:
  CheckedVersion(Oracle& oracle, Program& program) : oracle_(oracle), program_(program) {}

  Task<Status> Open(ClientCore& client, OpenRequest request) {
    const TimePoint start = clock_.Now();
    auto opened = co_await client.Open(request);
    if (request.named_pin.empty() && request.parent_pin.empty() &&
        (opened || opened.error().code == ErrorCode::kNotFound)) {
      oracle_.CheckOpen(request.dataset, request.version == kLatestVersion ? 0 : request.version,
                        opened ? (*opened)->info().number : 0, start);
    }
    if (!opened) co_return std::unexpected(opened.error());
    reader_ = std::move(*opened);
    label_ = std::format("{}: {}@{}", program_.name(), request.dataset, number());
    oracle_.RecordEvent("open", label_);

    const auto page = co_await reader_->List({});
    if (!page || page->objects.empty()) {
      oracle_.ReportViolation(label_ +
                              " cannot be listed: " + (page ? "empty" : page.error().message));
      co_return MakeError(ErrorCode::kInternal, "the listing failed");
    }
    attempt_ = oracle_.ObserveVersion(request.dataset, number(), page->objects.front().key);
    if (attempt_ == nullptr) co_return MakeError(ErrorCode::kInternal, "the version is unknown");
    if (!std::ranges::equal(page->objects, attempt_->objects | std::views::keys, {},
                            &ObjectInfo::key)) {
      oracle_.ReportViolation(label_ + " lists other keys than were published");
    }
    co_return Status{};
  }

  // Issues bursts of concurrent reads, with pauses that let deletion and collection overtake them.
  Task<> ReadRandomly() {
    for (auto count = static_cast<int>(DrawLogUniform(random_, 1, 20)); count > 0; --count) {
      TaskGroup reads;
      while (reads.empty() || DrawBoolean(random_, 0.6)) reads.Spawn(ReadRandomRange());
      co_await reads.Join();
      co_await clock_.Sleep(DrawDuration(random_, 10ms, 8s));
    }
  }

  Task<> ReadEverything() {
    for (const auto& [key, content] : attempt_->objects)
      co_await ReadRange(key, 0, content.size, {});
  }

  Task<Status> Close() {
    std::set<std::string> blobs;
    for (const std::string& key : attempt_->objects | std::views::keys) {
      const auto ranges = co_await reader_->Plan(key, 0, kToEnd);
      if (!ranges) {
        oracle_.ReportViolation(label_ + " has no plan: " + ranges.error().message);
        continue;
      }
      blobs.insert_range(*ranges | std::views::transform(&PlannedRange::blob));
    }
    oracle_.CheckBlobsExist(blobs, label_);
    co_return co_await reader_->Close();
  }

  // Opens the version again through its pin, as a forked process does.
  Task<> OpenCopy(ClientCore& client) {
    CheckedVersion copy(oracle_, program_);
    const Status status = co_await copy.Open(
        client, {.dataset = attempt_->dataset, .version = number(), .parent_pin = reader_->pin()});
    if (status && copy.number() != number()) {
      oracle_.ReportViolation(label_ + " has another number when it is opened through its pin");
    }
    if (status) std::ignore = co_await copy.Close();
    if (!status && !status.error().IsRetryable())
      oracle_.ReportViolation(label_ +
                              " cannot be opened through its pin: " + status.error().message);
  }

  [[nodiscard]] uint64_t number() const { return reader_->info().number; }

 private:
  Task<> ReadRandomRange() {
    const auto& [key, content] = DrawElement(random_, attempt_->objects);
    const size_t offset = DrawBoolean(random_) ? 0 : random_() % (content.size + 1);
    const auto length = static_cast<size_t>(DrawLogUniform(random_, 100, 8e6));
    if (DrawBoolean(random_, 0.2)) {
      reader_->Prefetch({{.key = key, .offset = offset}});
      co_await clock_.Sleep(DrawDuration(random_, 10us, 100ms));
    }
    ReadOptions options;
    if (DrawBoolean(random_, 0.15)) options.timeout = DrawDuration(random_, 10us, 100ms);
    co_await ReadRange(key, offset, std::min(length, content.size + 1), options);
  }

  Task<> ReadRange(std::string key, size_t offset, size_t length, ReadOptions options) {
    const std::string description = std::format("{}/{} [{}, +{})", label_, key, offset, length);
    const std::string expected = attempt_->objects.at(key).Generate(offset, length);
    std::string buffer(length, 0);
    ActiveRead read;
    read.description = description;
    oracle_.BeginRead(read);
    const auto size =
        co_await reader_->Read(key, offset, std::as_writable_bytes(std::span(buffer)), options);
    oracle_.RecordEvent(size ? "read" : "failed_read", description);
    oracle_.EndRead(read);
    buffer.resize(size.value_or(expected.size()));
    auto is_zero_or_equal = [](char byte, char expected_byte) {
      return byte == 0 || byte == expected_byte;
    };
    if (size ? buffer != expected : !std::ranges::equal(buffer, expected, is_zero_or_equal)) {
      oracle_.ReportViolation(description + " left wrong bytes in the buffer");
    }
    if (!size && (!options.timeout || size.error().code != ErrorCode::kDeadlineExceeded)) {
      oracle_.ReportViolation(description + " failed: " + size.error().message);
    }
  }

  Oracle& oracle_;
  Program& program_;
  Clock& clock_ = program_.runtime().clock();
  Random& random_ = program_.runtime().random();
  std::shared_ptr<VersionReader> reader_;
  const Attempt* attempt_ = nullptr;
  std::string label_;
};

// Checks that the named pin of `request`, alone, keeps `expected_version` readable.
Task<> ReopenNamedPin(Oracle& oracle, Program& program, ClientCore& client, OpenRequest request,
                      uint64_t expected_version) {
  co_await program.runtime().clock().Sleep(DrawDuration(program.runtime().random(), 1s, 20s));
  CheckedVersion version(oracle, program);
  const Status status = co_await version.Open(client, request);
  if (status ? version.number() != expected_version : status.error().code == ErrorCode::kNotFound) {
    oracle.ReportViolation(
        std::format("pin '{}' lost version {}", request.named_pin, expected_version));
  }
  if (!status) co_return;
  std::ignore = co_await client.meta().ReleasePin(request.dataset, request.named_pin);
  co_await version.ReadRandomly();
  std::ignore = co_await version.Close();
}

}  // namespace

Task<> RunReader(Oracle& oracle, Program& program) {
  Random& random = program.runtime().random();
  const auto client = ConnectClient(program);
  while (true) {
    co_await program.runtime().clock().Sleep(DrawDuration(random, 50ms, 2s));
    OpenRequest request{.dataset = DrawElement(random, kDatasets)};
    const Oracle::Versions& versions = oracle.GetVersions(request.dataset);
    if (!versions.empty() && DrawBoolean(random))
      request.version = DrawElement(random, versions).first;
    if (DrawBoolean(random, 0.25)) request.named_pin = GenerateId(random);
    CheckedVersion version(oracle, program);
    if (const Status status = co_await version.Open(*client, request); !status) continue;
    co_await version.ReadRandomly();
    if (DrawBoolean(random, 0.3)) co_await version.OpenCopy(*client);
    std::ignore = co_await version.Close();
    if (!request.named_pin.empty()) {
      co_await ReopenNamedPin(oracle, program, *client, request, version.number());
    }
  }
}

Task<Status> VerifyVersion(Oracle& oracle, Program& program, ClientCore& client,
                           OpenRequest request) {
  CheckedVersion version(oracle, program);
  if (const Status status = co_await version.Open(client, request); !status) {
    co_return status.error().code == ErrorCode::kNotFound ? Status{} : status;
  }
  co_await version.ReadEverything();
  co_return co_await version.Close();
}

}  // namespace tidepool::simulation
