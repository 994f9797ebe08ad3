package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockBufferPoolTest {
  private final BlockBufferPool pool = new BlockBufferPool(1);

  @Test
  void shouldReuseTheBufferOfAReleasedBlock() {
    CompleteBlock released = createBlock(800, 1);
    pool.releaseBlock(released);

    CompleteBlock block = createBlock(700, 2);

    assertThat(getArray(block)).isSameAs(getArray(released));
    assertThat(block.borrowPayload()).isEqualTo(ByteBuffer.wrap(createPayload(700, 2)));
    assertThat(CompleteBlock.viewPayloads(List.of(block))).containsExactly(createPayload(700, 2));
  }

  @Test
  void shouldNotReuseABufferThatAViewHasYetToRead() {
    CompleteBlock released = createBlock(800, 1);
    List<byte[]> view = CompleteBlock.viewPayloads(List.of(released));
    pool.releaseBlock(released);

    createBlock(800, 2);

    assertThat(view).containsExactly(createPayload(800, 1));
  }

  @Test
  void shouldDropOversizedAndExcessBuffers() {
    CompleteBlock oversized = createBlock(8000, 1);
    CompleteBlock excess = createBlock(800, 2);
    pool.releaseBlock(oversized);
    pool.releaseBlock(excess);

    assertThat(List.of(createBlock(800, 3), createBlock(800, 4)))
        .allSatisfy(
            block -> assertThat(getArray(block)).hasSize(900).isNotSameAs(getArray(excess)));
  }

  private CompleteBlock createBlock(int length, int value) {
    ByteWriter payload = new ByteWriter();
    payload.writeBytes(createPayload(length, value));
    return pool.createBlock(payload);
  }

  private static byte[] createPayload(int length, int value) {
    byte[] payload = new byte[length];
    Arrays.fill(payload, (byte) value);
    return payload;
  }

  private static byte[] getArray(CompleteBlock block) {
    return block.borrowPayload().array();
  }
}
