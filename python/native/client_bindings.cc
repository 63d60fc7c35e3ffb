#include "bindings.h"
#include "blocking_call.h"
#include "conversions.h"
#include "records.h"
#include "tidepool/client.h"

namespace tidepool {
namespace {

void BindHandleMethods(nb::class_<Client>& binding) {
  binding.def(
      "open", [](const Client& client, std::string_view dataset, uint64_t version,
                 const std::string& draft, const std::string& pin, const std::string& content_id) {
        return OwnedVersion(CallBlocking([&] {
          return client.Open(
              dataset, {.version = version, .pin = pin, .content_id = content_id, .draft = draft});
        }));
      });
  binding.def("open_handle", [](const Client& client, std::string_view handle) {
    return OwnedVersion(CallBlocking([&] { return client.OpenHandle(handle); }));
  });
  binding.def("publish",
              [](const Client& client, std::string_view dataset, const PublishOptions& options) {
                return CallBlocking([&] { return client.Publish(dataset, options); });
              });
  binding.def("join_draft",
              [](const Client& client, std::string_view handle, std::string_view writer) {
                return CallBlocking([&] { return client.JoinDraft(handle, writer); });
              });
}

void BindCatalogMethods(nb::class_<Client>& binding) {
  binding.def("list_datasets", [](const Client& client) {
    return ConvertRecords(CallBlocking([&] { return client.ListDatasets(); }));
  });
  binding.def("list_versions", [](const Client& client, std::string_view dataset) {
    return ConvertRecords(CallBlocking([&] { return client.ListVersions(dataset); }));
  });
  binding.def("find_unpublished_attempt", [](const Client& client, std::string_view dataset) {
    return CallBlocking([&] { return client.FindUnpublishedAttempt(dataset); });
  });
  binding.def("list_drafts", [](const Client& client, std::string_view dataset) {
    return ConvertRecords(CallBlocking([&] { return client.ListDrafts(dataset); }));
  });
  binding.def("abort_draft", [](const Client& client, std::string_view handle) {
    CallBlocking([&] { return client.AbortDraft(handle); });
  });
  binding.def("create_pin", [](const Client& client, std::string_view dataset, uint64_t version,
                               const std::string& draft, std::string_view name) {
    const DatasetPath path{.dataset = std::string(dataset), .version = version, .draft = draft};
    return ConvertRecord(CallBlocking([&] { return client.CreatePin(path, name); }));
  });
  binding.def("list_pins", [](const Client& client, std::string_view dataset) {
    return ConvertRecords(CallBlocking([&] { return client.ListPins(dataset); }));
  });
  binding.def("release_pin",
              [](const Client& client, std::string_view dataset, std::string_view name) {
                CallBlocking([&] { return client.ReleasePin(dataset, name); });
              });
}

void BindHistoryMethods(nb::class_<Client>& binding) {
  binding.def("get_highest_number", [](const Client& client, const ByteString& dataset) {
    return CallBlocking([&] { return client.GetHighestNumber(dataset.bytes); });
  });
  binding.def("resolve_unique_path", [](const Client& client, const ByteString& text) {
    return ConvertRecord(CallBlocking([&] { return client.ResolveUniquePath(text.bytes); }));
  });
  binding.def("roll_back", [](const Client& client, std::string_view dataset, uint64_t version,
                              const std::string& draft) {
    const DatasetPath path{.dataset = std::string(dataset), .version = version, .draft = draft};
    return ConvertRecord(CallBlocking([&] { return client.RollBack(path); }));
  });
  binding.def(
      "measure_usage",
      [](const Client& client, std::string_view dataset, std::optional<uint64_t> version,
         std::string_view draft) {
        return ConvertRecords(
            CallBlocking([&] { return client.MeasureUsage(dataset, version, draft); }));
      },
      nb::arg("dataset"), nb::arg("version").none(), nb::arg("draft"));
}

void BindAdministrationMethods(nb::class_<Client>& binding) {
  binding.def("delete_version",
              [](const Client& client, std::string_view dataset, uint64_t version) {
                CallBlocking([&] { return client.DeleteVersion(dataset, version); });
              });
  binding.def("set_retention", [](const Client& client, std::string_view dataset,
                                  uint64_t retain_count, uint64_t job_version) {
    CallBlocking([&] { return client.SetRetention(dataset, retain_count, job_version); });
  });
  binding.def("mark_complete", [](const Client& client, std::string_view dataset) {
    return ConvertRecord(CallBlocking([&] { return client.MarkComplete(dataset); }));
  });
  binding.def("collect_garbage", [](const Client& client, bool is_dry_run) {
    return ConvertRecord(CallBlocking([&] { return client.CollectGarbage(is_dry_run); }));
  });
  binding.def("adopt_inherited_data", [](const Client& client, std::string_view epoch_id) {
    CallBlocking([&] { return client.AdoptInheritedData(epoch_id); });
  });
  binding.def("recover_catalog", [](const Client& client) {
    return ConvertRecord(CallBlocking([&] { return client.Recover(); }));
  });
  binding.def("get_cluster_status", [](const Client& client) {
    return ConvertRecord(CallBlocking([&] { return client.GetClusterStatus(); }));
  });
  binding.def("get_read_counters",
              [](const Client& client) { return ConvertRecord(client.GetReadCounters()); });
}

}  // namespace

void BindClient(nb::module_& module) {
  nb::class_<PublishOptions>(module, "PublishOptions")
      .def(nb::init<>())
      .def_rw("draft", &PublishOptions::draft)
      .def_rw("attempt_token", &PublishOptions::attempt_token)
      .def_rw("writer", &PublishOptions::writer)
      .def_rw("base_version", &PublishOptions::base_version)
      .def_rw("base_draft", &PublishOptions::base_draft)
      .def_rw("is_checkpoint", &PublishOptions::is_checkpoint);

  nb::class_<Client> binding(module, "Client");
  BindHandleMethods(binding);
  BindCatalogMethods(binding);
  BindHistoryMethods(binding);
  BindAdministrationMethods(binding);

  module.attr("LATEST_VERSION") = kLatestVersion;
  module.def("connect", [](const std::filesystem::path& config_path) {
    return CallBlocking([&] {
      return Client::Connect({.config_path = config_path, .is_interrupted = RunSignalHandlers});
    });
  });
  module.def("find_client_config", [](const std::filesystem::path& explicit_path) {
    return GetValueOrRaise(FindClientConfig(explicit_path));
  });
  module.def("parse_dataset_path", [](const ByteString& text) {
    return ConvertRecord(GetValueOrRaise(ParseDatasetPath(text.bytes)));
  });
  module.def("parse_unresolved_path", [](const ByteString& text) {
    const DatasetPath path = GetValueOrRaise(ParseUnresolvedPath(text.bytes));
    return nb::make_tuple(ConvertRecord(path), path.draft);
  });
  module.def("parse_version_number",
             [](std::string_view text) { return GetValueOrRaise(ParseVersionNumber(text)); });
}

}  // namespace tidepool
