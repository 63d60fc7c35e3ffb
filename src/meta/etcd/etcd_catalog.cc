#include "meta/etcd/etcd_catalog.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <ranges>
#include <utility>

#include "meta/etcd/etcd_member.h"
#include "meta/etcd/etcd_messages.h"
#include "meta/etcd/etcd_version.h"

namespace tidepool {
namespace {

// etcd holds a request that it forwarded to a dead leader for 7 s, so attempts time out sooner.
// The timeout follows the highest recent latency, which lets a slow cluster make progress.
constexpr Duration kMinAttemptTimeout = 400ms;
constexpr Duration kMaxAttemptTimeout = 8s;
constexpr Duration kAttemptTimeoutHalfLife = 2s;
constexpr Duration kRetryTimeout = 5s;
constexpr Duration kRetryDelay = 25ms;
constexpr Duration kTermPollInterval = 100ms;
constexpr Duration kProbeTimeout = 1s;
constexpr const char* kTransactionPath = "/v3/kv/txn";
constexpr const char* kStatusPath = "/v3/maintenance/status";
constexpr const char* kAlarmPath = "/v3/maintenance/alarm";

HttpRequest MakePost(std::string path, std::string body) {
  return {
      .method = "POST", .target = std::move(path), .body = {Buffer::FromString(std::move(body))}};
}

class EtcdCatalog final : public CatalogClient {
 public:
  EtcdCatalog(Runtime& runtime, const std::vector<Address>& endpoints, const Security& security)
      : runtime_(runtime), clock_(runtime.clock()) {
    for (const Address& address : endpoints)
      members_.emplace_back(runtime, address, security, [this] { ++generation_; });
  }

  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override {
    Result<CatalogReply> reply = co_await PostTransaction(transaction, 0);
    if (!reply) co_return reply;
    for (auto&& [range, entries] : std::views::zip(transaction.reads, reply->reads)) {
      const Status status = co_await ReadRemainingPages(range, reply->revision, entries);
      if (!status) co_return std::unexpected(status.error());
    }
    reply->generation = generation_;
    co_return reply;
  }

  Task<Status> Compact(Revision revision) override {
    const Result<std::string> body = co_await PostWithRetries(
        "/v3/kv/compaction", std::format(R"({{"revision":{}}})", revision));
    if (body || body.error().code == ErrorCode::kOutOfRange) co_return {};
    co_return std::unexpected(body.error());
  }

  Task<Result<CatalogUsage>> GetUsage() override {
    Result<CatalogUsage> usage =
        (co_await PostWithRetries(kStatusPath, "{}")).and_then(DecodeUsage);
    if (usage) usage->quota_bytes = members_[member_index_].quota_bytes();
    for (const EtcdMember& member : members_) {
      if (usage && !member.version().empty() && !IsSupportedEtcdVersion(member.version()))
        usage->unsupported_version = member.version();
    }
    co_return usage;
  }

  Task<Status> ReclaimSpace() override {
    const HttpRequest read = MakePost("/v3/kv/range", R"({"key":"Lw=="})");
    for (EtcdMember& member : members_) {
      // A member that lags may be receiving a snapshot, which a defragmentation can corrupt.
      if (!co_await WithTimeout(clock_, kProbeTimeout, member.Send(read))) continue;
      if (Status status = co_await ShrinkDatabase(member); !status) co_return status;
    }
    const auto requests =
        (co_await PostWithRetries(kAlarmPath, R"({"action":"GET"})")).and_then(MakeDisarmRequests);
    if (!requests) co_return std::unexpected(requests.error());
    for (const std::string& request : *requests) {
      if (const auto reply = co_await PostWithRetries(kAlarmPath, request); !reply)
        co_return std::unexpected(reply.error());
    }
    co_return {};
  }

  Task<Result<Revision>> CountUnloggedRevisions() override {
    // The status is local to a member. The read waits until that member has replayed its log.
    if (const auto reply = co_await Execute({}); !reply) co_return std::unexpected(reply.error());
    const Result<std::string> body = co_await PostWithRetries(kStatusPath, "{}");
    co_return body.and_then(DecodeUnloggedRevisions);
  }

  Task<ServerProcesses> ListServerProcesses() override {
    const HttpRequest read = MakePost(kTransactionPath, EncodeTransaction({}, 0));
    ServerProcesses processes{.member_count = members_.size()};
    TaskGroup probes;
    for (EtcdMember& member : members_) {
      probes.Spawn([&]() -> Task<> {
        const Result<std::string> body =
            co_await WithTimeout(clock_, kProbeTimeout + GetAttemptTimeout(), member.Send(read));
        const Result<EtcdReply> reply = body.and_then(std::bind_back(DecodeTransactionReply, 0));
        if (!reply) co_return;
        processes.ids.push_back(member.process_id());
        processes.term = std::max(processes.term, reply->raft_term);
      });
    }
    co_await probes.Join();
    co_return processes;
  }

 private:
  static Task<Status> ShrinkDatabase(EtcdMember& member) {
    for (bool is_defragmented = false;; is_defragmented = true) {
      const Result<CatalogUsage> usage =
          (co_await member.Send(MakePost(kStatusPath, "{}"))).and_then(DecodeUsage);
      if (!usage) co_return std::unexpected(usage.error());
      if (member.quota_bytes() == 0 || usage->file_bytes < member.quota_bytes() / 10 * 9)
        co_return {};
      if (is_defragmented) co_return MakeError(ErrorCode::kStorageFull, "{}", kNoSpaceMessage);
      const auto reply = co_await member.Send(MakePost("/v3/maintenance/defragment", "{}"));
      if (!reply) co_return std::unexpected(reply.error());
    }
  }

  Task<Result<CatalogReply>> PostTransaction(const CatalogTransaction& transaction,
                                             Revision read_revision) {
    const Result<std::string> body =
        co_await PostWithRetries(kTransactionPath, EncodeTransaction(transaction, read_revision));
    if (GetErrorCode(body) == ErrorCode::kOutOfRange)
      co_return MakeError(ErrorCode::kUnavailable, "etcd: {}", body.error().message);
    if (!body) co_return std::unexpected(body.error());
    Result<EtcdReply> reply = DecodeTransactionReply(*body, transaction.reads.size());
    if (!reply) co_return std::unexpected(reply.error());
    RecordTerm(reply->raft_term);
    co_return std::move(reply->content);
  }

  // Reading at the first page's `revision` keeps the result atomic.
  Task<Status> ReadRemainingPages(const KeyRange& range, Revision revision,
                                  std::vector<CatalogEntry>& entries) {
    for (size_t page_size = entries.size(); range.limit == 0 && page_size == kCatalogPageSize;) {
      CatalogTransaction query{.reads = {range}};
      query.reads.front().begin = entries.back().key + '\0';
      const Result<CatalogReply> page = co_await PostTransaction(query, revision);
      if (!page) co_return std::unexpected(page.error());
      page_size = page->reads.front().size();
      entries.append_range(page->reads.front());
    }
    co_return {};
  }

  Task<Result<std::string>> PostWithRetries(std::string path, std::string body) {
    const HttpRequest request = MakePost(std::move(path), std::move(body));
    const TimePoint deadline = clock_.Now() + kRetryTimeout;
    Duration timeout = GetAttemptTimeout();
    while (true) {
      const size_t index = member_index_;
      const TimePoint start = clock_.Now();
      Result<std::string> reply =
          co_await WhenAny(members_[index].Send(request), MonitorAttempt(timeout));
      if (reply) {
        RaiseAttemptTimeout(3 * (clock_.Now() - start));
        co_return reply;
      }
      if (reply.error().code == ErrorCode::kStorageFull) co_return reply;
      // This answer is routine when several nodes compact. A new generation would need the source.
      if (reply.error().code == ErrorCode::kOutOfRange) co_return reply;
      if (reply.error().code == ErrorCode::kDeadlineExceeded) {
        timeout = timeout * 3 / 2;
        RaiseAttemptTimeout(timeout);
      }
      if (member_index_ == index) member_index_ = (index + 1) % members_.size();
      if (!reply.error().IsRetryable() || clock_.Now() >= deadline) {
        // A mere timeout starts no generation, since verifications would add to an overload.
        ++generation_;
        // Always retryable for the caller, because an earlier attempt may have been applied.
        co_return MakeError(ErrorCode::kUnavailable, "etcd at {}: {}", members_[index].address(),
                            reply.error().message);
      }
      co_await clock_.Sleep(kRetryDelay);
    }
  }

  [[nodiscard]] Duration GetAttemptTimeout() const {
    const double half_life_count =
        ToSeconds(clock_.Now() - peak_time_) / ToSeconds(kAttemptTimeoutHalfLife);
    return std::max(kMinAttemptTimeout, std::chrono::duration_cast<Duration>(
                                            peak_timeout_ * std::exp2(-half_life_count)));
  }

  void RaiseAttemptTimeout(Duration timeout) {
    if (timeout <= GetAttemptTimeout()) return;
    peak_timeout_ = std::min(timeout, kMaxAttemptTimeout);
    peak_time_ = clock_.Now();
  }

  // Ends an attempt after `timeout`, or earlier after an election, which drops forwarded requests.
  // The time for which ready sockets wait for this thread does not count, because the reply may be
  // among them. A worker's result passes through the same queue, and timers do not.
  Task<Result<std::string>> MonitorAttempt(Duration timeout) {
    const uint64_t term = raft_term_;
    for (Duration waited{}; term == 0 || raft_term_ <= term; waited += kTermPollInterval) {
      if (waited >= timeout) co_return MakeError(ErrorCode::kDeadlineExceeded, "timed out");
      co_await clock_.Sleep(kTermPollInterval);
      co_await runtime_.RunOnWorker([] {});
      if (term_probe_.empty()) term_probe_.Spawn(ProbeTerm());
    }
    co_return MakeError(ErrorCode::kUnavailable, "a new leader was elected");
  }

  Task<> ProbeTerm() {
    // A member answers an empty transaction without its leader.
    const Result<std::string> body = co_await WithTimeout(
        clock_, kMinAttemptTimeout, members_[member_index_].Send(MakePost(kTransactionPath, "{}")));
    if (const auto reply = body.and_then(std::bind_back(DecodeTransactionReply, 0)))
      RecordTerm(reply->raft_term);
    co_await clock_.Sleep(kTermPollInterval / 2);
  }

  // The member that answers may have kept running while the others restarted.
  void RecordTerm(uint64_t term) {
    if (std::exchange(raft_term_, term) != term) ++generation_;
  }

  Runtime& runtime_;
  Clock& clock_;
  Generation generation_ = 1;
  uint64_t raft_term_ = 0;
  std::deque<EtcdMember> members_;
  size_t member_index_ = 0;
  Duration peak_timeout_{};
  TimePoint peak_time_;
  TaskGroup term_probe_;
};

}  // namespace

Result<std::unique_ptr<CatalogClient>> OpenEtcdCatalog(Runtime& runtime, const EtcdConfig& config) {
  if (config.endpoints.empty())
    return MakeError(ErrorCode::kInvalidArgument, "etcd.endpoints is empty");
  const Result<Security> security = LoadSecurity(config.security);
  if (!security) return AddContext(security.error(), "etcd credentials");
  return std::make_unique<EtcdCatalog>(runtime, config.endpoints, *security);
}

}  // namespace tidepool
