// Many writers of one draft, each a process of its own, upload at once to a busy source.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <list>
#include <print>

#include "base/units.h"
#include "client/api/client_core.h"
#include "client/write/draft_writer.h"
#include "meta/catalog/memory_catalog.h"
#include "meta/server/meta_service.h"
#include "sim/simulator.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

constexpr size_t kWritersPerHost = 8;
constexpr Duration kRetryTimeout = 30s;  // The default.
// The longest backoff of an upload.
constexpr Duration kMaxBackoff = kRetryTimeout / 4;

enum class Protocol : uint8_t { kRpc, kS3 };

struct SaveShape {
  size_t writer_count = 128;
  size_t object_size = 64 * kKiB;
  size_t max_pending_requests = 64;
  Duration transfer_duration = 120s;  // That the source needs for all objects.
  size_t server_count = 1;
  bool is_link_the_limit = false;  // Otherwise it is the servers' `write_rate`.
};

class LargeSaveTest : public ::testing::TestWithParam<Protocol> {
 protected:
  ~LargeSaveTest() override { tasks_.CancelAll(); }

  void StartCluster(const SaveShape& shape) {
    shape_ = shape;
    content_ = std::string(shape.object_size, 'x');
    const double rate = static_cast<double>(shape.writer_count * shape.object_size) /
                        ToSeconds(shape.transfer_duration) /
                        static_cast<double>(shape.server_count);
    limits_ = {.write_rate = shape.is_link_the_limit ? 0 : rate,
               .max_pending_requests = shape.max_pending_requests};
    SourceConfig source;
    for (size_t index = 0; index < shape.server_count; ++index) {
      SimMachine& machine = simulator_.AddMachine(std::format("source-{}", index),
                                                  shape.is_link_the_limit ? rate : 0);
      source_machines_.push_back(&machine);
      source.endpoints.push_back(machine.name() + ":7400");
      servers_.push_back(Require(SourceServer::Start(
          machine.AddProcess(),
          {.listen = source.endpoints.back(), .directory = "/source", .limits = limits_})));
    }
    if (GetParam() == Protocol::kS3) {
      config_.source.s3 = {.access_key_id = "id", .secret_access_key = "secret"};
      source = {.url = "s3://tidepool", .s3 = config_.source.s3};
      source.s3.endpoint = "http://source-0:7400";
    }
    for (const Address& address : config_.metadata) {
      SimProcess& process = simulator_.AddMachine(ParseHostPort(address)->host).AddProcess();
      metadata_nodes_.push_back(Require(
          MetaService::Start(process, {.listen = address, .source = source},
                             {.catalog = std::make_unique<MemoryCatalog>(process, catalog_)})));
    }
    simulator_.RunFor(5s);
  }

  template <typename T>
  T Require(Task<Result<T>> task) {
    Result<T> result = simulator_.Run(std::move(task));
    EXPECT_TRUE(result) << result.error().message;
    return std::move(result).value();
  }

  ClientCore& AddClient() {
    if (clients_.size() % kWritersPerHost == 0)
      host_ = &simulator_.AddMachine(std::format("host-{}", clients_.size() / kWritersPerHost));
    return clients_.emplace_back(host_->AddProcess(), config_);
  }

  Task<Status> WriteObject(ClientCore& client, std::string name) {
    const auto writer = co_await client.JoinDraft("checkpoint", committer_->info().attempt, name);
    if (!writer) co_return std::unexpected(writer.error());
    const Status status = co_await (*writer)->Write(name, AsBytes(content_));
    if (!status) co_return status;
    co_return co_await (*writer)->Finish();
  }

  void StartSave(const SaveShape& shape) {
    StartCluster(shape);
    committer_ = Require(AddClient().Publish("checkpoint"));
    start_revision_ = catalog_.data.revision;
    for (size_t rank = 0; rank < shape.writer_count; ++rank) {
      names_.push_back(std::format("rank-{}", rank));
      tasks_.Spawn([this, &client = AddClient(), name = names_.back()]() -> Task<> {
        const Status status = co_await WriteObject(client, name);
        if (!status) errors_.push_back(status.error());
      });
    }
  }

  Duration WaitForWriters() {
    const TimePoint wait_start = simulator_.clock().Now();
    simulator_.Run(tasks_.Join());
    return simulator_.clock().Now() - wait_start;
  }

  // Checks the time, the bytes, the requests and the catalog's writes of a whole save.
  void CheckSave(const SaveShape& shape) {
    StartSave(shape);
    const Duration duration = WaitForWriters();
    double received_size = 0;
    double request_count = 0;
    for (SimMachine* machine : source_machines_)
      received_size += static_cast<double>(machine->link().received_bytes);
    for (const auto& server : servers_)
      request_count += static_cast<double>(server->limiter().counters().request_count.value());
    const auto writer_count = static_cast<double>(shape.writer_count);
    const double overhead_size =
        (received_size / writer_count) - static_cast<double>(shape.object_size);
    std::println(
        "{} of {} writers failed; time / bound {:.3f}; sent / stored {:.3f}; {:.1f} requests a "
        "writer; {} catalog writes",
        errors_.size(), shape.writer_count,
        ToSeconds(duration) / ToSeconds(shape.transfer_duration),
        received_size / writer_count / static_cast<double>(shape.object_size),
        request_count / writer_count, catalog_.data.revision - start_revision_);
    ASSERT_TRUE(errors_.empty()) << errors_.front().message;
    const auto finish_count = static_cast<Revision>(shape.writer_count);
    EXPECT_LE(catalog_.data.revision - start_revision_, finish_count + 16);
    EXPECT_EQ(Require(committer_->Commit(names_)).object_count, shape.writer_count);
    if (shape.is_link_the_limit) return;  // The link also carries the requests.
    EXPECT_LT(duration, shape.transfer_duration + kMaxBackoff + 1s);
    const int blob_count = shape.object_size > kMiB ? 2 : 1;  // The second has the checksums.
    EXPECT_LT(request_count / writer_count, blob_count * (20 + (duration / kMaxBackoff)));
    // No content is sent before the source admits it, except a writer's later blobs on S3.
    const bool is_resent = GetParam() == Protocol::kS3 && blob_count > 1;
    EXPECT_LT(overhead_size,
              (is_resent ? shape.object_size / 8 : 0) + (request_count / writer_count * kKiB));
  }

  // Checks that every remaining writer fails within `timeout` of now. The last attempts are
  // simultaneous, so the source may refuse some as overloaded instead of with `code`.
  void CheckFailure(ErrorCode code, Duration timeout) {
    EXPECT_TRUE(errors_.empty());
    const size_t remaining_count = tasks_.size();
    EXPECT_LT(WaitForWriters(), timeout);
    // The writes that are already admitted may succeed.
    EXPECT_GE(errors_.size() + (shape_.max_pending_requests / 4), remaining_count);
    EXPECT_TRUE(std::ranges::all_of(errors_, &Error::IsRetryable));
    EXPECT_TRUE(std::ranges::contains(errors_, code, &Error::code));
  }

  // The time for which the admitted uploads of the default SaveShape still make progress.
  static constexpr Duration kDrainDuration = 16s;

  Simulator simulator_;
  MemoryCatalogServer catalog_;
  SaveShape shape_;
  SourceLimits limits_;
  ClientConfig config_{.metadata = {"meta-0:7600", "meta-1:7600", "meta-2:7600"}};
  std::string content_;
  std::vector<SimMachine*> source_machines_;
  std::vector<std::unique_ptr<SourceServer>> servers_;
  std::vector<std::unique_ptr<MetaService>> metadata_nodes_;
  SimMachine* host_ = nullptr;
  std::list<ClientCore> clients_;
  std::shared_ptr<DraftWriter> committer_;
  std::vector<std::string> names_;
  std::vector<Error> errors_;
  Revision start_revision_ = 0;
  TaskGroup tasks_;
};

TEST_P(LargeSaveTest, WritersFinishAtTheRateOfTheSource) { CheckSave({}); }

TEST_P(LargeSaveTest, RefusedSmallBlobsAreNotSentAgain) { CheckSave({.object_size = 15 * kKiB}); }

// No blob is complete for twice the retry timeout.
TEST_P(LargeSaveTest, BytesOfIncompleteUploadsAreProgress) {
  CheckSave({.writer_count = 32, .object_size = 4 * kMiB});
}

TEST_P(LargeSaveTest, BytesBehindASaturatedLinkAreProgress) {
  CheckSave({.writer_count = 32, .object_size = 4 * kMiB, .is_link_the_limit = true});
}

// The source admits every upload, and an S3 store then queues most of them in silence.
TEST_P(LargeSaveTest, QueuedUploadsDoNotTimeOut) {
  CheckSave({.max_pending_requests = 8192});
  EXPECT_LT(source_machines_.front()->link().received_bytes,
            1.1 * shape_.writer_count * shape_.object_size);
}

TEST_P(LargeSaveTest, OneMetadataNodeIsEnough) {
  StartSave({});
  simulator_.RunFor(20s);
  metadata_nodes_.resize(1);
  WaitForWriters();
  EXPECT_TRUE(errors_.empty()) << errors_.front().message;
}

// A known issue: only the metadata nodes tell a refused writer of the other writers' progress.
TEST_P(LargeSaveTest, RefusedUploadsFailWithoutAMetadataNode) {
  StartSave({});
  simulator_.RunFor(20s);
  metadata_nodes_.clear();
  WaitForWriters();
  const bool has_refused_upload =
      std::ranges::contains(errors_, ErrorCode::kOverloaded, &Error::code);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_refused_upload), "has_refused_upload");
}

TEST_P(LargeSaveTest, FinishOutlastsAnOutageOfTheCatalogWhileOthersUpload) {
  StartSave({});
  simulator_.RunFor(10s);
  catalog_.request_loss_probability = 1;
  simulator_.RunFor(60s);
  catalog_.request_loss_probability = 0;
  WaitForWriters();
  EXPECT_TRUE(errors_.empty()) << errors_.front().message;
}

TEST_P(LargeSaveTest, StoppedSourceFailsEveryWriter) {
  StartSave({});
  simulator_.RunFor(50s);
  servers_.clear();
  CheckFailure(ErrorCode::kUnavailable, kRetryTimeout + 2s);
}

TEST_P(LargeSaveTest, SilentSourceFailsEveryWriter) {
  StartSave({});
  simulator_.RunFor(50s);
  simulator_.network().Block("source-0", "*");
  simulator_.network().Block("*", "source-0");
  // The first and the last attempt each wait for the silence.
  CheckFailure(ErrorCode::kDeadlineExceeded, 15s + kRetryTimeout + 11s);
}

TEST_P(LargeSaveTest, RefusingSourceFailsEveryWriter) {
  StartSave({});
  simulator_.RunFor(50s);
  limits_.error_fraction = 1;
  servers_.front()->limiter().SetLimits(limits_);
  CheckFailure(ErrorCode::kOverloaded, kDrainDuration + kRetryTimeout + 2s);
}

TEST_P(LargeSaveTest, FullSourceFailsEveryWriter) {
  StartSave({});
  simulator_.RunFor(50s);
  source_machines_.front()->file_system().conditions().free_space = 0;
  CheckFailure(ErrorCode::kStorageFull, kDrainDuration + kRetryTimeout + 2s);
}

TEST_P(LargeSaveTest, AnotherDraftCommitsDuringTheSave) {
  if (GetParam() == Protocol::kS3) GTEST_SKIP() << "An S3 store does not know the jobs.";
  StartSave({.writer_count = 1024, .object_size = 20 * kKiB, .transfer_duration = 1000s});
  simulator_.RunFor(40s);
  const TimePoint publish_time = simulator_.clock().Now();
  const auto writer = Require(AddClient().Publish("tokens"));
  EXPECT_TRUE(simulator_.Run(writer->Write("shard", AsBytes(content_))));
  EXPECT_EQ(Require(writer->Commit()).object_count, 1);
  EXPECT_LT(simulator_.clock().Now() - publish_time, kRetryTimeout / 2);
}

// An S3 store reserves no slot, so it refuses or queues the blob and each record of the commit.
TEST_P(LargeSaveTest, AnotherDraftOutlastsTheSave) {
  StartSave({.writer_count = 256, .transfer_duration = 240s});
  simulator_.RunFor(20s);
  const TimePoint publish_time = simulator_.clock().Now();
  const auto writer = Require(AddClient().Publish("tokens"));
  EXPECT_TRUE(simulator_.Run(writer->Write("shard", AsBytes(content_))));
  EXPECT_EQ(Require(writer->Commit()).object_count, 1);
  std::println("committed after {:.0f} s", ToSeconds(simulator_.clock().Now() - publish_time));
  WaitForWriters();
  EXPECT_TRUE(errors_.empty()) << errors_.front().message;
}

TEST_P(LargeSaveTest, CommitOutlastsAnotherSave) {
  StartSave({.writer_count = 256, .transfer_duration = 240s});
  const auto writer = Require(AddClient().Publish("tokens"));
  EXPECT_TRUE(simulator_.Run(writer->Write("empty", {})));
  simulator_.RunFor(20s);
  EXPECT_EQ(Require(writer->Commit()).object_count, 1);
}

// A refused commit consults only its own metadata node, and one writer can saturate a store.
TEST_P(LargeSaveTest, EveryMetadataNodeKnowsTheProgressOfOneWriter) {
  StartCluster({.writer_count = 1024, .object_size = 5 * kMiB, .transfer_duration = 1s});
  const auto writer = Require(AddClient().Publish("checkpoint"));
  std::vector<ClientCore*> observers;
  for (const Address& address : std::exchange(config_.metadata, {})) {
    config_.metadata = {address};
    observers.push_back(&AddClient());
    Require(observers.back()->meta().ListDatasets());  // Resolves the cluster id.
  }
  for (int index = 0; index < 12; ++index) {
    EXPECT_TRUE(simulator_.Run(writer->Write(std::to_string(index), AsBytes(content_))));
    simulator_.RunFor(kRetryTimeout / 2);
    const TimePoint min_time = simulator_.clock().Now() - kRetryTimeout;
    for (ClientCore* observer : observers) {
      ASSERT_GT(simulator_.Run(
                    observer->meta().FindDraftProgressAfter(std::string(kAnyAttempt), min_time)),
                min_time);
    }
  }
}

TEST_P(LargeSaveTest, WritersDoNotProbeTheStore) {
  StartSave({.max_pending_requests = 8192});
  const Counter& request_count = servers_.front()->limiter().counters().request_count;
  const uint64_t initial_count = request_count.value();
  simulator_.RunFor(1s);
  // Each writer checks the source's identity, and uploads one blob.
  EXPECT_NEAR(request_count.value() - initial_count, 2 * shape_.writer_count,
              0.25 * static_cast<double>(shape_.writer_count));
}

// Most of the 256 directories have several blobs, and the listing of one would ask every server.
TEST_P(LargeSaveTest, CommitDoesNotListEveryServerForFewBlobs) {
  if (GetParam() == Protocol::kS3) GTEST_SKIP() << "An S3 store is one endpoint.";
  StartSave({.writer_count = 768,
             .object_size = kKiB,
             .max_pending_requests = 8192,
             .transfer_duration = 1s,
             .server_count = 16});
  WaitForWriters();
  const auto count_requests = [this] {
    uint64_t count = 0;
    for (const auto& server : servers_) count += server->limiter().counters().request_count.value();
    return count;
  };
  const uint64_t initial_count = count_requests();
  EXPECT_EQ(Require(committer_->Commit(names_)).object_count, shape_.writer_count);
  std::println("the commit made {} requests", count_requests() - initial_count);
  EXPECT_LT(count_requests() - initial_count, 2 * shape_.writer_count);
}

// The following have the default limits. They take minutes and up to tens of GiB, so they run only
// with --gtest_also_run_disabled_tests. See journal/design/busy-source-uploads.md.
TEST_P(LargeSaveTest, DISABLED_With4096Writers) {
  CheckSave({.writer_count = 4096, .max_pending_requests = 8192});
}

TEST_P(LargeSaveTest, DISABLED_With32768Writers) {
  CheckSave({.writer_count = 32768, .object_size = 32 * kKiB, .max_pending_requests = 8192});
}

TEST_P(LargeSaveTest, DISABLED_With131072Writers) {
  if (GetParam() == Protocol::kS3) GTEST_SKIP() << "The one simulated listener is the limit.";
  CheckSave({.writer_count = 131072,
             .object_size = 32 * kKiB,
             .max_pending_requests = 8192,
             .server_count = 4});
}

INSTANTIATE_TEST_SUITE_P(Protocols, LargeSaveTest, ::testing::Values(Protocol::kRpc, Protocol::kS3),
                         [](const auto& info) {
                           return info.param == Protocol::kRpc ? "Rpc" : "S3";
                         });

}  // namespace
}  // namespace tidepool
