package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.index.HashKey;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterVersionTest {
  @Test
  void shouldFindIdsAndOrdersThatWereIndexedBeforeAndAfterTheHashKey() {
    TestShard shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V3);
    List<OrderRequest> requests = new ArrayList<>(List.of(createBuy("1000", 1, 100)));
    for (int id = 999; id > 400; id--) {
      requests.add(Requests.createReplace("" + (id + 1), createBuy("" + id, id, 100)));
    }
    List<TestShard.Result> results =
        new ArrayList<>(shard.submitRequests(requests.subList(0, 300)));
    long orderId = results.getFirst().orderId();

    shard.applyEntry(
        ShardEntries.encodeRaiseVersion(
            ClusterVersions.V4, new HashKey(1, 2), shard.getState().getDays()));
    assertThat(shard.queryOrder(1, orderId).getFirst().status()).isEqualTo(OrderStatus.LIVE);
    results.addAll(shard.submitRequests(requests.subList(300, 600)));
    shard.applyEntry(
        ShardEntries.encodeRaiseVersion(
            ClusterVersions.V4, new HashKey(3, 4), shard.getState().getDays()));
    shard.restartFromSnapshot();

    assertThat(results).containsOnly(results.getFirst());
    assertThat(shard.submitRequests(requests)).isEqualTo(results);
    assertThat(shard.queryOrder(1, 0, "900").getFirst().terms().remainingQuantity()).isEqualTo(401);
  }

  @Test
  void shouldRaiseTheVersionAtItsEntryAndNeverLowerIt() {
    TestShard shard = createV1Shard();
    assertThat(shard.getState().getClusterVersion()).isEqualTo(ClusterVersions.V1);

    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V2));
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V1));
    shard.restartFromSnapshot();

    assertThat(shard.getState().getClusterVersion()).isEqualTo(ClusterVersions.V2);
  }

  @Test
  void shouldComputeOneDigestWhereverAReplicaRestarts() {
    TestShard running = createV1Shard();
    TestShard restarted = createV1Shard();

    for (TestShard shard : List.of(running, restarted)) {
      shard.submitRequest(createBuy("a", 1, 100));
    }
    // A snapshot of release 6b81d4e has no digest to continue from.
    assertThat(running.getState().getDigest()).isZero();
    for (TestShard shard : List.of(running, restarted)) {
      shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V2));
      shard.submitRequest(createBuy("b", 1, 100));
    }
    restarted.restartFromSnapshot();

    assertThat(restarted.getState().getDigest())
        .isNotZero()
        .isEqualTo(running.getState().getDigest());
  }

  @Test
  void shouldKeepADifferenceOfOneResultInTheDigest() {
    TestShard accepting = new TestShard();
    TestShard rejecting = new TestShard();

    accepting.submitRequest(createBuy("a", 1, 100).setTimeInForce(TimeInForce.IOC));
    rejecting.submitRequest(createBuy("a", 0, 100).setTimeInForce(TimeInForce.IOC));
    accepting.sealEpochs(1, 0);
    rejecting.sealEpochs(1, 0);

    assertThat(accepting.getState().getDigest()).isNotEqualTo(rejecting.getState().getDigest());
  }

  private static TestShard createV1Shard() {
    return new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V1);
  }
}
