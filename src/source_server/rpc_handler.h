#pragma once

#include <map>

#include "rpc/rpc_server.h"
#include "source/source_rpc.h"
#include "source_server/listing_cursors.h"
#include "source_server/object_service.h"

namespace tidepool {

// Serves the methods of source/source_rpc.h on one thread.
class RpcHandler {
 public:
  explicit RpcHandler(ObjectService& service);

  // Runs until `stream` fails.
  Task<> ServeStream(PeekableStream& stream);

 private:
  // Decodes the request of `method`, and passes it to `handle`.
  template <typename Request>
  void RegisterMethod(Method method, Task<Status> (RpcHandler::*handle)(ServerCall&, Request&));

  Task<Status> ReadObject(ServerCall& call, wire::SourceReadRequestT& message);
  Task<Status> PutObject(ServerCall& call, wire::SourcePutRequestT& message);
  Task<Status> StatObject(ServerCall& call, wire::SourceKeyRequestT& message);
  Task<Status> ListObjects(ServerCall& call, wire::SourceListRequestT& message);
  Task<Status> DeleteObject(ServerCall& call, wire::SourceKeyRequestT& message);
  Task<Status> DeleteObjects(ServerCall& call, wire::SourceDeleteBatchRequestT& message);
  Task<Status> ReceiveContent(ServerCall& call, ThrottledRequest& request, uint64_t size,
                              DirectoryStore::Upload& upload, uint64_t& checksum);

  ObjectService& service_;
  Clock& clock_;
  ListingCursors cursors_{clock_};
  std::map<const PeerIdentity*, FairQueue> send_windows_;  // One for each connection.
  std::map<const PeerIdentity*, const PeekableStream*> streams_;
  RpcServer server_;
};

}  // namespace tidepool
