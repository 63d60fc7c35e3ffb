#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

class MetadataAddressesTest : public ClusterTest {
 protected:
  MetadataAddressesTest() : ClusterTest(/*seed=*/1, /*compares_addresses=*/false) {}

  Status ConnectClient(std::vector<Address> metadata) {
    return DiscardValue(
        Run(AddClient(client_machine, {.metadata = std::move(metadata)}).ListDatasets()));
  }
};

TEST_F(MetadataAddressesTest, LastNodeVouchesAfterARecoveryAndARestart) {
  ASSERT_THAT(ConnectClient(addresses), IsOk());
  metas[0].service.reset();
  etcd.Restart({});
  Require(second.Recover());
  simulator.RunFor(2s);
  StartMeta(1);
  EXPECT_THAT(ConnectClient({addresses[0], addresses[1], "source:7600"}), IsOk());
  EXPECT_THAT(ConnectClient({addresses[1], "source:7600"}), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(MetadataAddressesTest, CopiedCatalogDoesNotVouchForItsOriginal) {
  ASSERT_THAT(ConnectClient(addresses), IsOk());
  for (MetaNode& node : metas) node.service.reset();
  etcd.Restart(etcd.data);
  config.etcd.endpoints = {"copy:2379"};
  const Address original_address = std::exchange(addresses[1], "meta-1:7601");
  StartMeta(1);
  Require(AddClient(client_machine, {.metadata = {addresses[1]}}).Recover());
  ASSERT_THAT(ConnectClient({addresses[1]}), IsOk());
  EXPECT_THAT(ConnectClient({addresses[0], original_address, addresses[1]}),
              FailsWith(ErrorCode::kUnavailable));
}

TEST_F(MetadataAddressesTest, OneOfTwoNodesServesOnceTheOtherIsRemovedOrHasAnswered) {
  metas[0].service.reset();
  const Status refusal = ConnectClient(addresses);
  ASSERT_THAT(refusal, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("or remove their addresses"));
  EXPECT_THAT(ConnectClient({addresses[1]}), IsOk());

  StartMeta(0);
  simulator.RunFor(1s);
  EXPECT_THAT(ConnectClient(addresses), IsOk());
  metas[0].service.reset();
  EXPECT_THAT(ConnectClient(addresses), IsOk());
}

TEST_F(MetadataAddressesTest, ClusterOfOneNodeDoesNotDecideForTwoAddresses) {
  addresses.pop_back();
  AddHost("host");
  simulator.RunFor(2s);
  EXPECT_THAT(ConnectClient({addresses[0], "source:7600"}), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(MetadataAddressesTest, ClusterThatKnowsNoAddressDoesNotDecideForTwo) {
  EXPECT_THAT(ConnectClient({addresses[0], "source:7600"}), FailsWith(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tidepool
