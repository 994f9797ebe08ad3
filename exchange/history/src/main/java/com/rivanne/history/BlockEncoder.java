package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;

/** Encodes the events of one block at a time. {@link EventDecoder} is its inverse. */
interface BlockEncoder {
  /** Returns an encoder that continues {@code payload} after the events through a sequence. */
  static BlockEncoder resumeBlock(byte[] payload, long throughSequence) {
    EventDecoder decoder = new EventDecoder(payload);
    BlockEncoder encoder = createEncoder(decoder.getVersion());
    encoder.startBlock(decoder.getNextSequence(), decoder.getEvent().fillCount);
    while (decoder.getNextSequence() <= throughSequence && decoder.readNextEvent()) {
      encoder.writeEvent(decoder.getEvent());
    }
    return encoder;
  }

  static BlockEncoder createEncoder(int version) {
    return switch (version) {
      case EventFormat.VARINT_VERSION -> new LegacyBlockEncoder();
      case EventFormat.PACKED_VERSION, EventFormat.EXTENDED_VERSION -> new LegacyEventRows();
      default -> new EventRows(version);
    };
  }

  /** Returns the lowest version that the encoder's blocks can have. */
  int getVersion();

  /** Discards the current block and starts one that follows {@code fillCount} fills. */
  void startBlock(long firstSequence, long fillCount);

  void writeEvent(Event event);

  /** As {@link #writeEvent}, for a caller that knows the type. */
  default void writeAccepted(Event event) {
    writeEvent(event);
  }

  /** As {@link #writeEvent}, for a caller that knows the type. */
  default void writeFill(Event event) {
    writeEvent(event);
  }

  /** As {@link #writeEvent}, for a caller that knows the type. */
  default void writeExpiry(Event event) {
    writeEvent(event);
  }

  /** Returns false only if no request of the block has {@code id}. Faster than a copy. */
  default boolean mightHaveRequest(int firm, ClientOrderId id) {
    return true;
  }

  /** Returns the block so far, as a payload that nobody may modify. */
  byte[] copyBlock();
}
