package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.pool.ClientOrderIdPool;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Each firm's highest numeric and highest text ID on a shard. A higher ID is new without a lookup.
 * Owned by the shard's event loop.
 */
final class HighestIds {
  // Bounds the arrays. The IDs of a higher firm are always looked up.
  private static final int FIRM_LIMIT = 1 << 20;
  private static final int NUMBER = 0;
  private static final int TEXT = 1;
  private static final long NO_ID = 0;

  private final ClientOrderIdPool pool = new ClientOrderIdPool();
  // Indexed by the kind of ID, and then by firm.
  private final long[][] references = {{}, {}};
  private final ClientOrderId highestText = new ClientOrderId();

  /** Reads a firm's reference into the CPU cache, and returns it. */
  long preloadFirm(int firm, ClientOrderId id) {
    return getReference(firm, id);
  }

  /** Reads the text, if any, behind the result of {@link #preloadFirm}. */
  long preloadText(long reference) {
    return pool.preloadId(reference);
  }

  boolean isAboveHighest(int firm, ClientOrderId id) {
    long reference = getReference(firm, id);
    if (reference == NO_ID) {
      return firm < FIRM_LIMIT;
    }
    return id.isNumber()
        ? id.getNumber() > reference
        : id.compareTo(pool.loadId(reference, highestText)) > 0;
  }

  void addId(int firm, ClientOrderId id) {
    if (!isAboveHighest(firm, id)) {
      return;
    }
    int kind = getKind(id);
    if (firm >= references[kind].length) {
      references[kind] = Arrays.copyOf(references[kind], firm + 1 + firm / 8);
    }
    pool.releaseId(references[kind][firm]);
    references[kind][firm] = pool.storeId(id);
  }

  /** Copies the IDs, and returns their encoder for any thread. */
  Consumer<ByteWriter> captureState() {
    long[][] captured = {references[NUMBER].clone(), references[TEXT].clone()};
    Supplier<ClientOrderIdPool> capturedPool = pool.captureCopy();
    return state -> writeIds(captured, capturedPool.get(), state);
  }

  /** Returns the current IDs, as {@link #restoreState} reads them. */
  byte[] encodeIds() {
    ByteWriter writer = new ByteWriter();
    writeIds(references, pool, writer);
    return writer.toByteArray();
  }

  private static void writeIds(long[][] references, ClientOrderIdPool pool, ByteWriter state) {
    ClientOrderId id = new ClientOrderId();
    state.writeVarLong(
        Arrays.stream(references)
            .flatMapToLong(Arrays::stream)
            .filter(reference -> reference != NO_ID)
            .count());
    for (long[] referenceByFirm : references) {
      for (int firm = 0; firm < referenceByFirm.length; firm++) {
        if (referenceByFirm[firm] != NO_ID) {
          state.writeVarInt(firm);
          pool.loadId(referenceByFirm[firm], id).writeTo(state);
        }
      }
    }
  }

  void restoreState(ByteReader state) {
    ClientOrderId id = new ClientOrderId();
    for (int remaining = state.readCount(); remaining > 0; remaining--) {
      addId(state.readVarInt(), id.readFrom(state));
    }
  }

  private long getReference(int firm, ClientOrderId id) {
    long[] referenceByFirm = references[getKind(id)];
    return firm < referenceByFirm.length ? referenceByFirm[firm] : NO_ID;
  }

  private static int getKind(ClientOrderId id) {
    return id.isNumber() ? NUMBER : TEXT;
  }
}
