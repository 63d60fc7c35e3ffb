#include "cluster.h"
#include "draw.h"
#include "workloads.h"

namespace tidepool::simulation {
namespace {

ObjectContent DrawContent(Random& random) {
  const double max_size = DrawBoolean(random, 0.3) ? 5e6 : 1e5;
  return {.seed = random(),
          .size = static_cast<size_t>(DrawLogUniform(random, max_size / 20, max_size))};
}

// Writes or removes some of the keys that start with `key_prefix`.
Task<Status> ChangeObjects(Runtime& runtime, DraftWriter& writer, Attempt& attempt,
                           std::string key_prefix) {
  Random& random = runtime.random();
  Status status;
  for (int index = 0; status && index < 4; ++index) {
    const std::string key = std::format("{}/{}", key_prefix, index);
    if (DrawBoolean(random, 0.6)) {
      const std::string bytes = (attempt.objects[key] = DrawContent(random)).Generate();
      status = co_await writer.Write(key, AsBytes(bytes));
    } else if (DrawBoolean(random, 0.3) && attempt.objects.erase(key) > 0) {
      status = co_await writer.Remove(key);
    }
    co_await runtime.clock().Sleep(DrawDuration(random, 10us, 500ms));
  }
  co_return status;
}

Task<Status> RunSecondWriter(Runtime& runtime, ClientCore& client, Attempt& attempt,
                             std::string attempt_id) {
  const auto writer = co_await client.JoinDraft(attempt.dataset, attempt_id, "second");
  if (!writer) co_return std::unexpected(writer.error());
  if (Status status = co_await ChangeObjects(runtime, **writer, attempt, "second"); !status)
    co_return status;
  co_return co_await (*writer)->Finish();
}

Task<Status> CommitAttempt(Oracle& oracle, DraftWriter& writer, Attempt& attempt,
                           std::vector<std::string> writers) {
  if (Status status = co_await writer.Finish(); !status) co_return status;
  attempt.is_commit_requested = true;
  oracle.mutation_started().NotifyAll();
  Result<VersionInfo> version = co_await writer.Commit(writers);
  if (!version && version.error().IsRetryable()) version = co_await writer.Commit(writers);
  co_return version.transform([&](const VersionInfo& info) {
    oracle.RecordEvent("publish", std::format("{}@{}", attempt.dataset, info.number));
    oracle.ObserveVersion(attempt.dataset, info.number, attempt.marker);
  });
}

}  // namespace

Task<Status> PublishVersion(Oracle& oracle, Runtime& runtime, ClientCore& client) {
  Random& random = runtime.random();
  Attempt& attempt = oracle.AddAttempt(DrawElement(random, kDatasets));
  PublishOptions options{.draft = std::format("draft-{}", random() % 3),
                         .is_checkpoint = DrawBoolean(random)};
  const Attempt* base = nullptr;
  if (const auto& versions = oracle.GetVersions(attempt.dataset);
      !versions.empty() && DrawBoolean(random)) {
    base =
        (DrawBoolean(random) ? *versions.rbegin() : DrawElement(random, versions)).second.attempt;
    options.base_version = base->version;
    attempt.objects = base->objects;
    attempt.objects.erase(base->marker);
  }
  attempt.objects[attempt.marker] = {};

  const auto opened = co_await client.Publish(attempt.dataset, options);
  if (!opened) co_return std::unexpected(opened.error());
  DraftWriter& writer = **opened;
  std::vector<std::string> writers = {options.writer};
  Status status = co_await writer.Write(attempt.marker, {});
  if (status && base != nullptr) status = co_await writer.Remove(base->marker);
  if (status) status = co_await ChangeObjects(runtime, writer, attempt, "first");
  if (status && DrawBoolean(random, 0.3)) {
    writers.emplace_back("second");
    status = co_await RunSecondWriter(runtime, client, attempt, writer.info().attempt);
  }
  if (status) status = co_await CommitAttempt(oracle, writer, attempt, writers);
  co_return status;
}

Task<> RunPublisher(Oracle& oracle, Program& program) {
  Runtime& runtime = program.runtime();
  const auto client = ConnectClient(program);
  while (true) {
    const Status status = co_await PublishVersion(oracle, runtime, *client);
    if (!status) oracle.RecordEvent("failed_publish", status.error().message);
    co_await runtime.clock().Sleep(DrawDuration(runtime.random(), 500ms, 15s));
  }
}

}  // namespace tidepool::simulation
