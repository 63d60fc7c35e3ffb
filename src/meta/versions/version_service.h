#pragma once

#include <string>

#include "control/control_generated.h"
#include "meta/epoch/service_context.h"

namespace tidepool {

// Omits the manifest root and the source location, which only a read plan carries.
std::string GetContentId(const VersionRecord& version);
wire::VersionT EncodeVersion(std::string dataset, const VersionRecord& version);

// Listing, deletion and retention of versions. See MetaClient for the operations.
class VersionService {
 public:
  explicit VersionService(ServiceContext& context) : context_(context) {}

  Task<Result<wire::DatasetListT>> ListDatasets();
  Task<Result<wire::VersionListT>> ListVersions(wire::DatasetRequestT request);
  Task<Status> DeleteVersion(wire::DeleteRequestT request);
  Task<Status> SetRetention(wire::RetentionRequestT request);

 private:
  ServiceContext& context_;
};

}  // namespace tidepool
