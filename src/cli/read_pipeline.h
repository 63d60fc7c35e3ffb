#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>

#include "base/buffer.h"
#include "cli/range_argument.h"
#include "tidepool/version.h"

namespace tidepool {

// A consecutive part of a range. An empty range has one empty piece.
struct RangePiece {
  std::string key;
  Buffer bytes;
  bool is_last = false;
  Status status;  // `bytes` is valid only on success.
};

// Reads ranges of any size concurrently in bounded memory, and passes their pieces to a consumer
// in order, on the calling thread. Destruction cancels the reads in progress. Not thread-safe.
class ReadPipeline {
 public:
  // An error that it returns is returned by Add() or Flush().
  using Consumer = std::function<Status(const RangePiece&)>;

  ReadPipeline(Version version, Consumer consume)
      : version_(std::move(version)), consume_(std::move(consume)) {}

  // Starts to read `range`, consuming earlier pieces while the pipeline is full.
  Status Add(const std::string& key, ObjectRange range);

  // Consumes the remaining pieces.
  Status Flush();

 private:
  struct PendingPiece {
    RangePiece piece;
    PendingRead read;  // Declared last, so it is cancelled before its buffer is freed.
  };

  Status ConsumeOldest();

  Version version_;
  Consumer consume_;
  std::deque<PendingPiece> pending_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace tidepool
