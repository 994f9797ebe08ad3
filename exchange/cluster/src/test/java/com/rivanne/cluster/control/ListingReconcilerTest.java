package com.rivanne.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ListingReconcilerTest {
  private static final InstrumentConfig FIRST = new InstrumentConfig(0, "AAA", 1, 0);
  private static final InstrumentConfig SECOND = new InstrumentConfig(1, "BBB", 1, 1);

  @Test
  void shouldTakeTickSizesFromTheShardAndDropAnAppendedRow() {
    var reconciler =
        createReconciler(
            new InstrumentConfig(0, "AAA", 5, 0), SECOND, new InstrumentConfig(2, "PLANNED", 1, 0));

    reconciler.addListing(new ShardListing(0, 9, List.of(FIRST), Listing.EMPTY));

    assertThat(reconciler.getConfig().instruments()).containsExactly(FIRST, SECOND);
    assertThat(reconciler.getConfig().firmCount()).isEqualTo(9);
  }

  @Test
  void shouldRefuseARemovedOrMovedRow() {
    var listing = new ShardListing(1, 9, List.of(SECOND), Listing.EMPTY);

    assertThatThrownBy(() -> createReconciler(FIRST).addListing(listing))
        .hasMessageContaining("has 1 rows");
    assertThatThrownBy(
            () -> createReconciler(FIRST, new InstrumentConfig(1, "BBB", 1, 0)).addListing(listing))
        .hasMessageContaining("BBB on shard 0");
  }

  @Test
  void shouldReplaceAdditionsThatARecoveryHasLost() {
    var reconciler = createReconciler(FIRST, SECOND);
    for (String symbol : List.of("LOST", "CURRENT")) {
      var added = new InstrumentConfig(2, symbol, 1, 0);
      reconciler.addListing(
          new ShardListing(0, 9, List.of(FIRST, added), new Listing(9, List.of(added))));

      assertThat(reconciler.getConfig().instruments()).containsExactly(FIRST, SECOND, added);
    }
  }

  private static ListingReconciler createReconciler(InstrumentConfig... rows) {
    return new ListingReconciler(
        new ClusterConfig(
            new UUID(0, 1), List.of(), List.of(List.of(), List.of()), List.of(rows), 1, 100));
  }
}
