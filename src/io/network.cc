#include "io/network.h"

namespace tidepool {

Task<Status> Stream::StartTls(Security /*security*/, Address /*server_address*/) {
  co_return MakeError(ErrorCode::kInvalidArgument, "the stream does not support TLS");
}

Task<Status> Stream::ReadExactly(MutableByteView buffer) {
  while (!buffer.empty()) {
    const auto size = co_await ReadSome(buffer);
    if (!size) co_return std::unexpected(size.error());
    if (*size == 0) co_return MakeClosedError();
    buffer = buffer.subspan(*size);
  }
  co_return Status{};
}

Task<Status> Stream::WriteZeroCopy(std::span<const ByteView> /*parts*/,
                                   ResidentFileRange /*range*/) {
  co_return MakeError(ErrorCode::kInternal, "the stream to {} does not support zero-copy writes",
                      peer().address);
}

Task<Status> Stream::WriteUnencrypted(std::span<const ByteView> parts, ByteView payload) {
  if (Status status = co_await WriteParts(parts); !status) co_return status;
  co_return co_await Write(payload);
}

Task<Status> Stream::Write(ByteView bytes) { co_return co_await WriteParts({&bytes, 1}); }

std::unexpected<Error> Stream::MakeClosedError() const {
  return MakeError(ErrorCode::kUnavailable, "{} closed the connection", peer().address);
}

}  // namespace tidepool
