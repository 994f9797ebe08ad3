package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.column.AmountColumn;
import com.rivanne.history.column.KeyList;
import com.rivanne.history.column.WordPacker;
import com.rivanne.history.column.WordReader;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;

/**
 * Iterates over the heads of a block that {@link BlockPacker} packed: their kinds, keys and terms.
 * Reusable and not thread-safe.
 */
final class HeadReader {
  /** The keys of the heads, to which the reader of the references appends. */
  final KeyList keys = new KeyList();

  private final AmountColumn.Reader instruments = new AmountColumn.Reader();
  private final WordReader kinds = new WordReader();
  private final AmountColumn.Reader terms = new AmountColumn.Reader();
  private final ExtensionReader extensions = new ExtensionReader();
  private int[] instrumentIds = {};
  private long[] basePrices = {};
  private long[] lastDayPrices = {};
  private long immediateOffset;
  private int extensionCount;
  private long nextSequence;
  // Of the current head.
  private int head;
  private long sequence;
  private long price;

  /** {@code block} is positioned after its header. */
  void readKeys(ByteReader block) {
    keys.clear();
    keys.readPart(block);
  }

  /** Consumes the heads' other columns, which follow their keys. */
  void readColumns(ByteReader block, long firstSequence) {
    instruments.readColumn(block);
    if (instrumentIds.length < instruments.getCount()) {
      instrumentIds = new int[instruments.getCount()];
      basePrices = new long[instruments.getCount()];
      lastDayPrices = new long[instruments.getCount()];
    }
    for (int slot = 0; slot < instruments.getCount(); slot++) {
      basePrices[slot] = instruments.readPrice();
      instrumentIds[slot] = (int) instruments.getQuantity();
      lastDayPrices[slot] = 0;
    }
    kinds.readColumn(block);
    terms.readColumn(block);
    int byteCount = block.readVarInt();
    extensions.openColumns(new ByteReader(block.getArray(), block.skipBytes(byteCount), byteCount));
    immediateOffset = 0;
    extensionCount = 0;
    nextSequence = firstSequence;
    head = -1;
  }

  int getHeadCount() {
    return kinds.getCount();
  }

  int getSlotCount() {
    return instruments.getCount();
  }

  long getKind(int headIndex) {
    return kinds.getWord(headIndex);
  }

  int getInstrumentId(int headIndex) {
    return instrumentIds[EventKinds.getSlot(kinds.getWord(headIndex))];
  }

  long getBasePrice(int slot) {
    return basePrices[slot];
  }

  /** Returns the index of the current head, or -1 before the first. */
  int getHead() {
    return head;
  }

  long getSequence() {
    return sequence;
  }

  /** Valid if the current head has terms, as {@link #getQuantity} is. */
  long getPrice() {
    return price;
  }

  long getQuantity() {
    return terms.getQuantity();
  }

  /** Moves to the next head, and returns its kind. */
  long readHead() {
    long kind = kinds.getWord(++head);
    sequence = nextSequence;
    // No branch depends on the kind, which is unpredictable.
    nextSequence += EventKinds.countSequences(kind);
    extensionCount += EventKinds.countExtensions(kind);
    long storedPrice = terms.readPriceIf(EventKinds.countTerms(kind));
    long limitMask = EventKinds.getLimitPriceMask(kind);
    long immediateMask = EventKinds.getImmediateMask(kind);
    long offset = storedPrice + (immediateOffset & immediateMask);
    immediateOffset += storedPrice & immediateMask & limitMask;
    int slot = EventKinds.getSlot(kind);
    long lastPrice = lastDayPrices[slot];
    long dayPrice = lastPrice | (basePrices[slot] & (WordPacker.countNonZero(lastPrice) - 1L));
    long change = EventFormat.orientPriceChange(offset, EventKinds.getOrderSideCode(kind));
    lastDayPrices[slot] = dayPrice + (change & ~immediateMask & limitMask);
    price = storedPrice ^ ((storedPrice ^ (dayPrice + change)) & limitMask);
    return kind;
  }

  /** Sets all of the event's request but its IDs, and clears its original ID. */
  void loadRequest(Event event) {
    long kind = kinds.getWord(head);
    OrderRequest request = event.request;
    EventKinds.loadRequest(kind, event);
    if (EventKinds.countExtensions(kind) > 0) {
      extensions.readExtensionAt(extensionCount - 1, request);
    }
    request.getOriginalClientOrderId().clear();
    request.setInstrumentId(getInstrumentId(head)).setFirm(keys.getFirm(head));
    boolean hasTerms = request.hasTerms();
    request.setPrice(hasTerms ? price : Prices.NONE).setQuantity(hasTerms ? getQuantity() : 0);
  }
}
