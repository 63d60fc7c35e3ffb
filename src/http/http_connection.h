#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "http/http_parser.h"
#include "io/clock.h"
#include "io/network.h"

namespace tidepool {

// Reads and writes the HTTP messages of one stream, for either side. Each operation fails with
// kDeadlineExceeded after `idle_timeout` without traffic in either direction.
class HttpConnection {
 public:
  // `on_receive` is optional, and is called whenever bytes arrive.
  HttpConnection(Clock& clock, Stream& stream, Duration idle_timeout,
                 std::function<void()> on_receive = {});
  // See HttpClientOptions for the optional `is_peer_overloaded`.
  HttpConnection(Clock& clock, std::unique_ptr<Stream> stream, Duration idle_timeout,
                 std::function<void()> on_receive, std::function<bool()> is_peer_overloaded);

  // Starts the next message, whose head is then available from head().
  Task<Status> ReadHead(HttpMessageKind kind);
  // Continues a ReadHead() that was cancelled.
  Task<Status> ResumeHead();
  // Fills `destination` unless the body ends first, and returns the byte count.
  Task<Result<size_t>> ReadBody(MutableByteView destination,
                                std::function<void(size_t)> on_progress = {});
  Task<Result<std::string>> ReadWholeBody(size_t max_size);
  // Reads until the peer closes the stream, with no timeout.
  Task<Status> DiscardInput();

  Task<Status> Write(std::vector<ByteView> parts);
  // Writes concurrently with reading. A failure appears as a failure of the next read.
  // With `continue_timeout`, `body` waits for ContinueWrite() for up to that long. The optional
  // `on_body_sent` receives the count of its bytes that the stream has accepted.
  void StartWrite(Buffer head, std::vector<Buffer> body, Duration continue_timeout,
                  std::function<void(uint64_t)> on_body_sent);
  void ContinueWrite() { write_continued_->Set(); }
  // Cancels the rest of StartWrite(). Unless it was complete, the connection is not reusable.
  void CancelWrite() { write_task_.CancelAll(); }

  [[nodiscard]] bool IsHeadComplete() const { return parser_->IsHeadComplete(); }
  // Returns nullopt before the end of the head, and for a body without Content-Length.
  [[nodiscard]] std::optional<uint64_t> GetRemainingBodySize() const {
    return IsHeadComplete() ? parser_->GetRemainingLength() : std::nullopt;
  }
  [[nodiscard]] bool IsMessageComplete() const { return parser_->IsComplete(); }
  // Returns whether the connection can carry another message.
  [[nodiscard]] bool IsReusable() const;

  void set_min_idle_timeout(Duration timeout) { min_idle_timeout_ = timeout; }

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] HttpHead& head() const { return parser_->head(); }
  [[nodiscard]] const PeerIdentity& peer() const { return stream_.peer(); }
  [[nodiscard]] TimePoint last_activity_time() const { return last_activity_time_; }

 private:
  Task<Status> WithIdleTimeout(Task<Status> operation);
  Task<Status> WaitForIdleTimeout();
  Task<Status> ParseHead();
  Task<Status> ParseBody(MutableByteView& body, const std::function<void(size_t)>& on_progress);
  // Each makes one step of progress, and advances `body` past the bytes that it stored.
  Task<Status> ParseBuffered(MutableByteView& body);
  Task<Status> ParseInPlace(MutableByteView& body, uint64_t max_size);
  Task<Result<size_t>> Receive(MutableByteView destination);
  // The optional `on_batch` receives the count of bytes that are written so far.
  Task<Status> WriteInBatches(std::vector<ByteView> parts,
                              std::function<void(uint64_t)> on_batch = {});

  Clock& clock_;
  std::unique_ptr<Stream> owned_stream_;
  Stream& stream_;
  Duration idle_timeout_;
  Duration min_idle_timeout_{};
  std::function<void()> on_receive_;
  std::function<bool()> is_peer_overloaded_;
  TimePoint last_activity_time_;
  std::unique_ptr<HttpParser> parser_;
  std::vector<std::byte> input_;
  ByteView unparsed_;  // A part of `input_`.
  bool has_unfinished_write_ = false;
  bool has_failed_ = false;
  std::optional<Event> write_continued_;
  TaskGroup write_task_;
};

}  // namespace tidepool
