package com.rivanne.history;

import com.rivanne.history.bits.AdaptiveCode;
import com.rivanne.history.bits.Dictionary;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExtensionField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What the events of a stream block are coded against. {@link StreamEncoder} and {@link
 * StreamDecoder} update their instances alike. docs/history.md describes the format.
 */
final class StreamContext {
  private static final long CHECKSUM_FACTOR = 0x9E37_79B9_7F4A_7C15L;

  private final List<AdaptiveCode> codes = new ArrayList<>();
  final Dictionary kinds = new Dictionary(8);
  final Dictionary instruments = new Dictionary(9);
  final InstrumentSlots slots = new InstrumentSlots();

  // Differences from the instrument's last price, positive toward the other side of the book.
  final AdaptiveCode dayPrice = addScalableCode(3);
  final AdaptiveCode immediatePrice = addScalableCode(6);
  final AdaptiveCode earlierOrderPrice = addScalableCode(3);
  final AdaptiveCode marketPrice = addScalableCode(0);
  // The difference from the block's previous first price of an instrument.
  final AdaptiveCode firstPrice = addScalableCode(8);
  final AdaptiveCode quantity = addScalableCode(7);
  final AdaptiveCode filledQuantity = addScalableCode(0);
  // The sequences since an order's acceptance.
  final AdaptiveCode linkedOrderAge = addPlainCode(4);
  final AdaptiveCode earlierOrderAge = addPlainCode(11);
  final AdaptiveCode epochChange = addPlainCode(0);
  final AdaptiveCode timeChange = addPlainCode(6);
  // How far a fill's number exceeds the next one of its instrument.
  final AdaptiveCode fillSequenceSkip = addPlainCode(16);
  // How far a fill's quantity is below the lesser remainder of its two orders.
  final AdaptiveCode fillShortfall = addPlainCode(0);
  final AdaptiveCode rejectedPrice = addScalableCode(12);
  final AdaptiveCode cancelledOrderCount = addPlainCode(2);
  final AdaptiveCode extensionMask = addPlainCode(1);
  // For each tag, the differences from its last value.
  final AdaptiveCode[] extensionChanges = new AdaptiveCode[ExtensionField.COUNT];
  final long[] lastExtension = new long[ExtensionField.COUNT];

  long lastFirstPrice;
  // An order that was accepted from this sequence on is in the block, and no gap follows it.
  long firstLinkableSequence;
  // Covers the fields that links omit, so that the bytes differ if replicas' books do.
  long linkChecksum;

  StreamContext() {
    Arrays.setAll(extensionChanges, _ -> addScalableCode(4));
  }

  void reset(long firstSequence) {
    codes.forEach(AdaptiveCode::reset);
    kinds.reset();
    instruments.reset();
    slots.clear();
    Arrays.fill(lastExtension, 0);
    lastFirstPrice = 0;
    firstLinkableSequence = firstSequence;
    linkChecksum = 0;
  }

  /** Selects the slot of the instrument at {@code index} of {@link #instruments}. */
  void selectInstrument(int index) {
    if (index == slots.getUsedCount()) {
      slots.addSlot((int) instruments.getKey(index));
    } else {
      slots.selectSlot(index);
    }
  }

  /** Notes a link to an order. That of a replace has 0 as its price and remainder. */
  void addLink(int firm, ClientOrderId id, long price, long remainder) {
    long terms = (price + Long.rotateLeft(remainder, Integer.SIZE)) * CHECKSUM_FACTOR + firm;
    linkChecksum = linkChecksum * CHECKSUM_FACTOR + id.computeHash(terms);
  }

  private AdaptiveCode addPlainCode(int initialOrder) {
    codes.add(AdaptiveCode.createPlain(initialOrder));
    return codes.getLast();
  }

  private AdaptiveCode addScalableCode(int initialOrder) {
    codes.add(AdaptiveCode.createScalable(initialOrder));
    return codes.getLast();
  }
}
