#include "http/http_connection.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kReceiveSize = 4 << 10;
// A long write is split so that its progress restarts the idle timeout.
constexpr size_t kWriteBatchSize = 512 << 10;
// The connection to an overloaded peer can also be dead.
constexpr int kOverloadTimeoutFactor = 3;

}  // namespace

HttpConnection::HttpConnection(Clock& clock, Stream& stream, Duration idle_timeout,
                               std::function<void()> on_receive)
    : clock_(clock),
      stream_(stream),
      idle_timeout_(idle_timeout),
      on_receive_(std::move(on_receive)),
      last_activity_time_(clock.Now()) {}

HttpConnection::HttpConnection(Clock& clock, std::unique_ptr<Stream> stream, Duration idle_timeout,
                               std::function<void()> on_receive,
                               std::function<bool()> is_peer_overloaded)
    : HttpConnection(clock, *stream, idle_timeout, std::move(on_receive)) {
  owned_stream_ = std::move(stream);
  is_peer_overloaded_ = std::move(is_peer_overloaded);
}

Task<Status> HttpConnection::ReadHead(HttpMessageKind kind) {
  parser_ = HttpParser::Create(kind);
  return ResumeHead();
}

Task<Status> HttpConnection::ResumeHead() { return WithIdleTimeout(ParseHead()); }

Task<Result<size_t>> HttpConnection::ReadBody(MutableByteView destination,
                                              std::function<void(size_t)> on_progress) {
  MutableByteView unfilled = destination;
  const Status status = co_await WithIdleTimeout(ParseBody(unfilled, on_progress));
  co_return status.transform([&] { return destination.size() - unfilled.size(); });
}

Task<Result<std::string>> HttpConnection::ReadWholeBody(size_t max_size) {
  std::string body;
  while (true) {
    const auto remaining = parser_->IsComplete() ? 0 : parser_->GetRemainingLength();
    if (body.size() > max_size || remaining > max_size) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "the HTTP body exceeds the limit of {} bytes", max_size);
    }
    if (parser_->IsComplete()) co_return body;
    const size_t offset = body.size();
    body.resize(offset + remaining.value_or(16 * kReceiveSize));
    const auto count = co_await ReadBody(std::as_writable_bytes(std::span(body)).subspan(offset));
    if (!count) co_return std::unexpected(count.error());
    body.resize(offset + *count);
  }
}

Task<Status> HttpConnection::DiscardInput() {
  const Buffer scratch = Buffer::Allocate(16 * kReceiveSize);
  Result<size_t> count = 1;
  while (count && *count > 0) count = co_await stream_.ReadSome(scratch.span());
  co_return DiscardValue(count);
}

Task<Status> HttpConnection::Write(std::vector<ByteView> parts) {
  has_unfinished_write_ = true;
  return WithIdleTimeout(WriteInBatches(std::move(parts)));
}

void HttpConnection::StartWrite(Buffer head, std::vector<Buffer> body, Duration continue_timeout,
                                std::function<void(uint64_t)> on_body_sent) {
  has_unfinished_write_ = true;
  write_continued_.emplace();
  write_task_.Spawn([this, head = std::move(head), body = std::move(body), continue_timeout,
                     on_body_sent = std::move(on_body_sent)]() -> Task<> {
    std::vector<ByteView> views = {head.span()};
    if (continue_timeout > 0s) {
      if (!co_await stream_.WriteParts(views)) co_return;
      views.clear();
      co_await WaitUntil(clock_, clock_.Now() + continue_timeout, *write_continued_);
    }
    const uint64_t head_size = views.empty() ? 0 : head.size();
    std::ranges::transform(body, std::back_inserter(views), &Buffer::span);
    std::ignore = co_await WriteInBatches(std::move(views), [&](uint64_t size) {
      if (on_body_sent) on_body_sent(size - std::min(size, head_size));
    });
  });
}

bool HttpConnection::IsReusable() const {
  // An interim response precedes another one.
  const bool is_interim = head().status / 100 == 1;
  return parser_->IsComplete() && !is_interim && head().keep_alive && !has_unfinished_write_;
}

Task<Status> HttpConnection::WithIdleTimeout(Task<Status> operation) {
  last_activity_time_ = clock_.Now();
  Status status = co_await WhenAny(std::move(operation), WaitForIdleTimeout());
  if (!status) has_failed_ = true;
  co_return status;
}

Task<Status> HttpConnection::WaitForIdleTimeout() {
  Duration timeout = idle_timeout_;
  while (clock_.Now() < last_activity_time_ + timeout) {
    co_await clock_.SleepUntil(
        std::min(last_activity_time_ + timeout, clock_.Now() + idle_timeout_));
    const bool is_overloaded = is_peer_overloaded_ && is_peer_overloaded_();
    timeout =
        std::max(min_idle_timeout_, idle_timeout_ * (is_overloaded ? kOverloadTimeoutFactor : 1));
  }
  co_return MakeError(ErrorCode::kDeadlineExceeded, "no traffic with {} for {:.3g} s",
                      peer().address, ToSeconds(timeout));
}

Task<Status> HttpConnection::ParseHead() {
  MutableByteView no_body;
  Status status;
  while (status && !parser_->IsHeadComplete()) status = co_await ParseBuffered(no_body);
  co_return status;
}

Task<Status> HttpConnection::ParseBody(MutableByteView& body,
                                       const std::function<void(size_t)>& on_progress) {
  const size_t capacity = body.size();
  while (!body.empty() && !parser_->IsComplete()) {
    const size_t previous_size = body.size();
    const auto remaining = parser_->GetRemainingLength();
    auto step =
        remaining && unparsed_.empty() ? ParseInPlace(body, *remaining) : ParseBuffered(body);
    if (Status status = co_await step; !status) co_return status;
    if (on_progress && body.size() < previous_size) on_progress(capacity - body.size());
  }
  co_return {};
}

Task<Status> HttpConnection::ParseBuffered(MutableByteView& body) {
  if (!unparsed_.empty()) {
    const auto consumed = parser_->Parse(unparsed_, body);
    if (!consumed) co_return std::unexpected(consumed.error());
    unparsed_ = unparsed_.subspan(*consumed);
    if (*consumed > 0) co_return {};
    std::memmove(input_.data(), unparsed_.data(), unparsed_.size());
  }
  // The parser's limits on heads and chunk headers bound this growth.
  const size_t kept_size = unparsed_.size();
  input_.resize(kept_size + kReceiveSize);
  unparsed_ = ByteView(input_).first(kept_size);
  const auto count = co_await Receive(MutableByteView(input_).subspan(kept_size));
  if (!count) co_return std::unexpected(count.error());
  if (*count == 0) co_return parser_->ParseEndOfStream();
  unparsed_ = ByteView(input_).first(kept_size + *count);
  co_return {};
}

Task<Status> HttpConnection::ParseInPlace(MutableByteView& body, uint64_t max_size) {
  const auto count = co_await Receive(body.first(std::min(body.size(), max_size)));
  if (!count) co_return std::unexpected(count.error());
  if (*count == 0) co_return parser_->ParseEndOfStream();
  co_return DiscardValue(parser_->Parse(body.first(*count), body));
}

Task<Result<size_t>> HttpConnection::Receive(MutableByteView destination) {
  auto count = co_await stream_.ReadSome(destination);
  if (count && *count > 0) {
    last_activity_time_ = clock_.Now();
    if (on_receive_) on_receive_();
  }
  co_return count;
}

Task<Status> HttpConnection::WriteInBatches(std::vector<ByteView> parts,
                                            std::function<void(uint64_t)> on_batch) {
  std::vector<ByteView> batch;
  uint64_t written_size = 0;
  for (auto part = parts.begin(); part != parts.end();) {
    batch.clear();
    for (size_t free_size = kWriteBatchSize; free_size > 0 && part != parts.end();) {
      const size_t size = std::min(free_size, part->size());
      if (size > 0) batch.push_back(part->first(size));
      free_size -= size;
      written_size += size;
      *part = part->subspan(size);
      if (part->empty()) ++part;
    }
    if (Status status = co_await stream_.WriteParts(batch); !status) co_return status;
    last_activity_time_ = clock_.Now();
    if (on_batch) on_batch(written_size);
  }
  has_unfinished_write_ = false;
  co_return {};
}

}  // namespace tidepool
