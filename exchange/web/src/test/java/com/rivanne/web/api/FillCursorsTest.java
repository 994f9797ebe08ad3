package com.rivanne.web.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.operator.read.FillPager.Position;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FillCursorsTest {
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          new UUID(0, 1),
          List.of(
              new NodeConfig(0, "matching", Role.MATCHING, 1),
              new NodeConfig(1, "ledger", Role.LEDGER, 1),
              new NodeConfig(2, "gateway", Role.GATEWAY, 1)),
          List.of(List.of(0)),
          List.of(new InstrumentConfig(0, "A", 100, 0)),
          10,
          500);
  private static final String FORMAT_ONE_CURSOR = "AfQDHvXMmw";

  @Test
  void shouldKeepTheFirstEpochOfAShardThatHasNotStarted() {
    FillCursors cursors = new FillCursors(CLUSTER, 7, 77);
    Position position = new Position(6000, List.of(Position.NOT_STARTED));

    assertThat(cursors.parseCursor(cursors.formatCursor(position))).isEqualTo(position);
  }

  @Test
  void shouldAcceptACursorOfFormatOneOnlyInTheInitialHistory() {
    assertThat(new FillCursors(CLUSTER, 7, 0).parseCursor(FORMAT_ONE_CURSOR))
        .isEqualTo(new Position(1, List.of(500L)));
    assertThatThrownBy(() -> new FillCursors(CLUSTER, 7, 77).parseCursor(FORMAT_ONE_CURSOR))
        .hasMessageContaining("from ID 0 to 77");
  }
}
