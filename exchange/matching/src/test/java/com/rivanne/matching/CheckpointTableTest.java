package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.ShardCommand.RevokeTokens;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointTable;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SwapCheckpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointTableTest {
  private int clusterVersion = ClusterVersions.V4;
  private final RevocationTable revocations = new RevocationTable();
  private final CheckpointTable table =
      new CheckpointTable(
          revocations.getRevokedOwners(),
          () -> ShardRules.forVersion(clusterVersion).hasVersion4Rules());

  @Test
  void shouldStoreOnlyAtExpectedVersionOfSameOwner() {
    swapValue("a", "session", 0, 1);
    swapValue("a", "session", 0, 2);
    swapValue("b", "session", 0, 3);
    ByteWriter snapshot = new ByteWriter();
    table.captureState().accept(snapshot);
    CheckpointTable restored =
        new CheckpointTable(
            revocations.getRevokedOwners(),
            () -> ShardRules.forVersion(clusterVersion).hasVersion4Rules());
    restored.restoreState(new ByteReader(snapshot.toByteArray()));

    assertThat(restored.getCheckpoint(createRequest("a", "session", -1, new byte[0])).version())
        .isOne();
    assertThat(restored.getCheckpoint(createRequest("a", "session", -1, new byte[0])).value())
        .containsExactly(1);
    assertThat(restored.getCheckpoint(createRequest("b", "session", -1, new byte[0])).value())
        .containsExactly(3);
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

  @Test
  void shouldReserveNamesForEachOwnerFromVersion4() {
    fillTable(16, 1);
    clusterVersion = ClusterVersions.V3;
    assertThat(swapValue("new", "name0", 0, 1).limitReached()).isTrue();

    clusterVersion = ClusterVersions.V4;

    for (int index = 0; index < CheckpointTable.RESERVED_NAMES; index++) {
      assertThat(swapValue("new", "name" + index, 0, 1).version()).isOne();
    }
    assertThat(swapValue("new", "excess", 0, 1).limitReached()).isTrue();
  }

  @Test
  void shouldBoundBytesAndReclaimThoseOfRevokedOwner() {
    byte[] value = new byte[SwapCheckpoint.MAX_VALUE_BYTES];
    fillTable(4, value.length);
    for (int index = 0; index < 4; index++) {
      assertThat(applySwap(createRequest("new", "name" + index, 0, value)).version()).isOne();
    }
    CheckpointRequest excess = createRequest("new", "excess", 0, value);
    assertThat(applySwap(excess).limitReached()).isTrue();

    revocations.applyCommand(new RevokeTokens(List.of(1L), "owner0"));

    assertThat(applySwap(excess).version()).isOne();
    assertThat(swapValue("owner0", "name0", -1, 0).version()).isZero();
    assertThat(swapValue("owner1", "name0", -1, 0).version()).isOne();
  }

  private void fillTable(int ownerCount, int valueBytes) {
    byte[] value = new byte[valueBytes];
    for (int owner = 0; owner < ownerCount; owner++) {
      for (int index = 0; index < CheckpointTable.MAX_NAMES_PER_OWNER; index++) {
        assertThat(applySwap(createRequest("owner" + owner, "name" + index, 0, value)).version())
            .isOne();
      }
    }
  }

  private Checkpoint swapValue(String owner, String name, long expectedVersion, int value) {
    return applySwap(createRequest(owner, name, expectedVersion, new byte[] {(byte) value}));
  }

  private Checkpoint applySwap(CheckpointRequest request) {
    table.applySwap(request);
    return table.getCheckpoint(request);
  }

  private static CheckpointRequest createRequest(
      String owner, String name, long expectedVersion, byte[] value) {
    return new CheckpointRequest(0, 1, owner, new SwapCheckpoint(name, expectedVersion, value));
  }
}
