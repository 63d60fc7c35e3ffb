#include "meta/records/ownership.h"

#include <algorithm>
#include <format>
#include <utility>

#include "meta/catalog/catalog_keys.h"

namespace tidepool {

std::string FormatAttemptPrefix(uint64_t epoch_number, uint64_t attempt_number) {
  return std::format("{:04x}{:08x}", epoch_number, attempt_number);
}

bool IsOwnAttempt(const EpochRecord& epoch, std::string_view attempt) {
  return attempt >= FormatAttemptPrefix(epoch.number, 0) &&
         attempt < FormatAttemptPrefix(epoch.number + 1, 0) &&
         attempt.ends_with(epoch.attempt_suffix);
}

bool IsInherited(const EpochRecord& epoch, const VersionRecord& version) {
  // The placeholder of a lost version has no attempt.
  return !version.attempt.empty() && !IsOwnAttempt(epoch, version.attempt);
}

Ownership::Ownership(EpochRecord epoch, const AdoptionRecord& adoption)
    : epoch_(std::move(epoch)),
      has_adopted_(adoption.epoch_id == epoch_.id),
      adopted_suffixes_(adoption.attempt_suffixes) {}

bool Ownership::OwnsVersion(const VersionRecord& version) const {
  return !NeedsAdoption() || !IsInherited(epoch_, version);
}

bool Ownership::OwnsAttempt(std::string_view attempt) const {
  if (IsOwnAttempt(epoch_, attempt)) return true;
  if (!has_adopted_ || !CanAdopt(attempt)) return false;
  const auto is_adopted = [&](std::string_view suffix) {
    return std::ranges::binary_search(adopted_suffixes_, suffix);
  };
  return is_adopted("") || is_adopted(attempt.substr(attempt.size() - kAttemptSuffixLength));
}

bool Ownership::CanAdopt(std::string_view attempt) const {
  return epoch_.IsRecovered() && attempt < FormatAttemptPrefix(epoch_.number + 1, 0) &&
         !IsOwnAttempt(epoch_, attempt);
}

Task<Result<Ownership>> ReadOwnership(Catalog& catalog, EpochRecord epoch) {
  if (!epoch.IsRecovered()) co_return Ownership(std::move(epoch), {});
  co_return (co_await catalog.ReadEntry(kAdoptionKey))
      .and_then([](const CatalogEntry& entry) { return DecodeRecord<AdoptionRecord>(entry.value); })
      .transform([&](const AdoptionRecord& adoption) { return Ownership(epoch, adoption); });
}

}  // namespace tidepool
