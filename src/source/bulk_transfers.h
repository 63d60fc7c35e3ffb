#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/transfer_threads.h"
#include "source/source_backend.h"

namespace tidepool {

// Opens a backend on the thread of its argument. It must own everything that it uses.
using BackendFactory = std::function<Result<std::unique_ptr<SourceBackend>>(Runtime&)>;

// Spreads the large uploads and bulk reads of one endpoint over TransferThreads, each with a
// backend of its own. Queues, retries and timeouts stay on the owner's thread.
class BulkTransfers {
 public:
  // Without `threads`, every attempt uses `backend`. `name` identifies the endpoint.
  BulkTransfers(SourceBackend& backend, TransferThreads* threads, std::string name,
                BackendFactory create_backend)
      : backend_(backend),
        threads_(threads),
        endpoint_{std::move(name), std::move(create_backend)} {}

  // As in SourceBackend.
  Task<Status> Read(BackendRead read);
  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options);
  void SetAddress(const Address& address);

 private:
  struct Endpoint {
    Result<SourceBackend*> GetBackend(TransferThread& thread) const;

    std::string name;
    BackendFactory create_backend;
    std::optional<Address> address;
  };

  Task<Status> ReadOnAnyThread(BackendRead read);
  Task<Status> PutOnAnyThread(std::string key, std::vector<Buffer> parts, SourcePutOptions options);

  SourceBackend& backend_;
  TransferThreads* threads_;
  Endpoint endpoint_;
};

}  // namespace tidepool
