package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterVersionTest {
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
