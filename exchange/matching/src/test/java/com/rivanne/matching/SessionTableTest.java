package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.rivanne.cluster.control.ShardCommand.ExpireSessions;
import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.SessionTable.Owner;
import com.rivanne.protocol.OrderRequest;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private static final long SESSION_ID = 7;

  private final TestShard shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V4);

  @Test
  void shouldExpireAllOrdersOfASessionTogetherInVersion4() {
    submitOrder(1, 5000);
    submitOrder(2, 100);

    assertThat(listOwners()).extracting(Owner::getPeriodMs).containsExactly(100L);
    assertThat(expireOwner(SESSION_ID)).isEqualTo(2);
  }

  @Test
  void shouldKeepThePeriodOfEachOrderThroughAnUpgradeAndASnapshot() {
    submitOrder(1, 9000);
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V5));
    submitOrder(2, 5000);
    submitOrder(3, 100);
    submitOrder(4, 100);
    shard.applyEntry(
        ShardEntries.encodeSetGracePeriods(
            listOwners().stream().map(owner -> new GracePeriod(owner.getId(), 50)).toList()));

    shard.restartFromSnapshot();
    submitOrder(5, 100);

    assertThat(listOwners())
        .extracting(Owner::getPeriodMs, Owner::getRemainingMs)
        .containsExactly(tuple(100L, 100L), tuple(5000L, 50L), tuple(9000L, 50L));
    assertThat(listOwners().stream().map(owner -> expireOwner(owner.getId())))
        .containsExactly(3L, 1L, 1L);
    assertThat(listOwners()).isEmpty();
  }

  private void submitOrder(long id, int gracePeriodMs) {
    OrderRequest order = Requests.createBuy("order" + id, 1, 1);
    shard.setSessionId(SESSION_ID);
    shard.setGracePeriodMs(gracePeriodMs);
    shard.submitRequest(order);
  }

  private long expireOwner(long ownerId) {
    return shard.applyCommand(new ExpireSessions(List.of(ownerId))).cancelledOrderCount();
  }

  private List<Owner> listOwners() {
    return shard.getState().getCommands().getSessions().getOwners(SESSION_ID).stream()
        .sorted(Comparator.comparingLong(Owner::getPeriodMs))
        .toList();
  }
}
