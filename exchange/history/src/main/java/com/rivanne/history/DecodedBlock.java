package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.OrderRequest;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The {@link FirstUse} records of one block, with their hashes. Used by one thread at a time. */
final class DecodedBlock {
  private final MemoryKeyHasher hasher;
  private final FirstUse scratchUse = new FirstUse();
  private final ByteWriter records = new ByteWriter();
  private final LongArrayList hashes = new LongArrayList();
  private final IntArrayList offsets = new IntArrayList();

  DecodedBlock(MemoryKeyHasher hasher) {
    this.hasher = hasher;
  }

  int getCount() {
    return hashes.size();
  }

  long getHash(int index) {
    return hashes.getLong(index);
  }

  int getOffset(int index) {
    return offsets.getInt(index);
  }

  byte[] copyRecords() {
    return records.toByteArray();
  }

  void decodeBlock(BlockRange block, int day) {
    block.visitEvents(
        event -> {
          addEvent(event, day);
          return true;
        });
  }

  private void addEvent(Event event, int day) {
    if (event.getType().startsRequest() && !event.request.getClientOrderId().isEmpty()) {
      addUse(scratchUse.setToOwnId(event, day));
    }
    if (event.consumesOriginalId()) {
      addUse(scratchUse.setToUsedUpId(event, day));
    }
  }

  private void addUse(FirstUse use) {
    OrderRequest request = use.getRequest();
    hashes.addLong(
        hasher.hashKey(request.getFirm(), request.getInstrumentId(), request.getClientOrderId()));
    offsets.addInt(records.getLength());
    use.writeTo(records);
  }
}
