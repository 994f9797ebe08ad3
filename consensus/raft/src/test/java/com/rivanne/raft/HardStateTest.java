package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class HardStateTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final Membership MEMBERSHIP =
      new Membership(3, 4, NODE_IDS, List.of(), new Placement(5, NODE_IDS), 2);

  @Test
  void shouldDecodeWhatItEncoded() {
    var boots = new BootVector(List.of(new BootVector.NodeBoots(1, Long.MAX_VALUE, 7)));
    var hardState = new HardState(9, false, MEMBERSHIP, true, boots, Long.MAX_VALUE);
    var writer = new ByteWriter();

    hardState.writeTo(writer);

    assertThat(HardState.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(hardState);
  }

  @Test
  void shouldDecodeTheFormatOfEarlierReleases() {
    byte[] encoded = {9, 1, 3, 4, 3, 0, 1, 2, 0, 5, 3, 0, 1, 2};

    assertThat(HardState.readFrom(new ByteReader(encoded)))
        .isEqualTo(
            new HardState(9, true, MEMBERSHIP, false, BootVector.EMPTY, HardState.NOT_TRUSTED));
  }
}
