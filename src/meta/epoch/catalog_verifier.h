#pragma once

#include <map>
#include <string>

#include "meta/epoch/epoch_catalog.h"
#include "meta/epoch/record_writer.h"
#include "meta/records/dataset_store.h"
#include "meta/records/source_records.h"

namespace tidepool {

// Compares the catalog with the records in the source, once in each generation of etcd, so nothing
// acts on a dataset that lacks an acknowledged commit, deletion or named pin. A request waits only
// for its own dataset. Not thread-safe.
class CatalogVerifier final : public DatasetVerifier {
 public:
  CatalogVerifier(Clock& clock, EpochCatalog& catalog, DatasetCache& cache, SourceStore& source,
                  SourceWatermarks& watermarks);

  [[nodiscard]] Generation GetVerifiedGeneration(const std::string& dataset) const override;
  Task<Status> Verify(std::string dataset, Generation generation) override;
  // Verifies all datasets in the latest generation, after which opens need no source.
  Task<Status> VerifyAll() {
    return Verify({}, std::max<Generation>(1, catalog_.latest_generation()));
  }

  // Marks the catalog as outdated, and fails, if the source has a record of `dataset` that the
  // catalog lacks.
  Task<Status> CompareDataset(std::string dataset);
  Task<Status> CompareAllDatasets();

 private:
  using GenerationBatcher = Batcher<Generation, void>;

  Task<Status> VerifyBatch(const std::string& dataset, const GenerationBatcher::Batch& batch);
  Task<Status> VerifyEpoch(const GenerationBatcher::Batch& batch);
  Task<Result<std::vector<RecordPath>>> ListRecords(std::string dataset);

  Clock& clock_;
  EpochCatalog& catalog_;
  DatasetCache& cache_;
  SourceStore& source_;
  DatasetStore unverified_datasets_;
  RecordWriter records_;
  Generation epoch_generation_ = 0;                        // In which the epoch was verified.
  Generation catalog_generation_ = 0;                      // In which all datasets were.
  std::map<std::string, Generation> dataset_generations_;  // The later ones.
  GenerationBatcher epoch_verifications_;
  GenerationBatcher verifications_;
};

}  // namespace tidepool
