package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SwapCheckpoint;
import org.junit.jupiter.api.Test;

class CheckpointTableTest {
  private final CheckpointTable table = new CheckpointTable();

  @Test
  void shouldStoreOnlyAtExpectedVersionOfSameOwner() {
    swapValue("a", "session", 0, 1);
    swapValue("a", "session", 0, 2);
    swapValue("b", "session", 0, 3);
    ByteWriter snapshot = new ByteWriter();
    table.captureState().accept(snapshot);
    CheckpointTable restored = new CheckpointTable();
    restored.restoreState(new ByteReader(snapshot.toByteArray()));

    assertThat(restored.getCheckpoint("a", "session").version()).isOne();
    assertThat(restored.getCheckpoint("a", "session").value()).containsExactly(1);
    assertThat(restored.getCheckpoint("b", "session").value()).containsExactly(3);
  }

  @Test
  void shouldLimitOnlyNewNamesOfOneOwner() {
    for (int index = 0; index < CheckpointTable.MAX_NAMES_PER_OWNER; index++) {
      assertThat(swapValue("ab", "name" + index, 0, 1).version()).isOne();
    }

    assertThat(swapValue("ab", "excess", 0, 1).limitReached()).isTrue();
    assertThat(swapValue("ab", "name0", 1, 2).value()).containsExactly(2);
    assertThat(swapValue("a", "name0", 0, 3).value()).containsExactly(3);
  }

  private Checkpoint swapValue(String owner, String name, long expectedVersion, int value) {
    var swap = new SwapCheckpoint(name, expectedVersion, new byte[] {(byte) value});
    table.applySwap(new CheckpointRequest(0, 1, owner, swap));
    return table.getCheckpoint(owner, name);
  }
}
