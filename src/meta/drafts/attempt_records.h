// The catalog erases a committed draft and its writers after some minutes, and in a recovery. If
// the user has chosen the attempt token, the source keeps what a repetition of the commit needs:
//
//   control/attempts/DATASET/ATTEMPT-WRITERS_DIGEST
#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/control_generated.h"
#include "meta/epoch/service_context.h"
#include "meta/records/dataset_state.h"

namespace tidepool {

// Precedes the commit of `draft`, and skips one with a random token. `writers` are its finished
// writers, by name.
Task<Status> SaveAttempt(SourceStore& source, const std::string& dataset, DraftRecord draft,
                         const std::string& writers_digest,
                         const std::map<std::string, wire::WriterRequestT>& writers);

// Returns nothing if `version` is null, `state` still has its draft, or the source lacks an intact
// record. `version` is of `state`. Fails with kUnavailable if an empty or old disk lacks it.
Task<Result<std::optional<AttemptRecord>>> ReadErasedAttempt(ServiceContext& context,
                                                             DatasetStatePtr state,
                                                             const VersionRecord* version);

// Returns whether the attempt had a writer with the name, objects, expectations and originals of
// `request`.
bool HasEqualWriter(const AttemptRecord& record, const wire::WriterRequestT& request);

}  // namespace tidepool
