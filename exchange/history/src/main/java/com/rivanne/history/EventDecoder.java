package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.storage.FileFormat;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Iterates over the events of one block of any version. Not thread-safe. */
final class EventDecoder {
  private final ByteReader block;
  private final int version;
  private final Event event = new Event();
  private long nextSequence;
  // Many callers read only the header.
  private @Nullable Body body;
  private @Nullable BlockUnpacker spareUnpacker;

  /** Decodes what follows the header of a block into one {@link Event}. */
  interface Body {
    /** Returns false at the end of the block, and otherwise sets the event. */
    boolean readEvent(long sequence);
  }

  /** Receives the keys of {@link #visitKeys}. */
  interface KeyVisitor {
    /** Returns false only if the keys of {@code firm} are not needed. */
    boolean mightSelectFirm(int firm);

    /** {@code id} may be empty. */
    void visitKey(int firm, int instrumentId, ClientOrderId id);
  }

  EventDecoder(byte[] payload) {
    this(new ByteReader(payload));
  }

  private EventDecoder(ByteReader payload) {
    block = payload;
    version = block.readByte() & ~EventFormat.HAS_BUSTS;
    if (version < EventFormat.VARINT_VERSION || version > EventFormat.UUID_VERSION) {
      FileFormat.verifyVersion(EventLog.NAME, version, EventFormat.UUID_VERSION);
    }
    nextSequence = block.readVarLong();
    event.fillCount = block.readVarLong();
  }

  /**
   * Returns false only if no event of the block uses a matching ID of {@code firm}, as its own or
   * by using it up. This is several times as fast as decoding the events.
   */
  static boolean mightUseId(byte[] payload, int firm, Predicate<ClientOrderId> condition) {
    EventDecoder decoder = new EventDecoder(payload);
    return switch (decoder.version) {
      case EventFormat.MASKED_VERSION, EventFormat.UUID_VERSION ->
          BlockUnpacker.listsId(decoder.block, firm, condition);
      case EventFormat.VARINT_VERSION -> true;
      default -> LegacyRequestFinder.listsId(decoder.block, firm, condition);
    };
  }

  /**
   * Passes {@code visitor} at least the requests that {@link #mightUseId} looks for, until it
   * returns false. Only the fields that a {@link FirstUse} takes are valid.
   */
  static void visitRequests(
      ByteReader payload, int firm, Predicate<ClientOrderId> condition, Predicate<Event> visitor) {
    EventDecoder decoder = new EventDecoder(payload);
    if (decoder.version >= EventFormat.MASKED_VERSION) {
      BlockUnpacker.visitRequests(decoder.block, decoder.nextSequence, firm, condition, visitor);
      return;
    }
    if (decoder.version != EventFormat.VARINT_VERSION) {
      LegacyRequestFinder.visitRequests(
          decoder.block, decoder.nextSequence, firm, condition, visitor);
      return;
    }
    while (decoder.readNextEvent()) {
      if (decoder.event.getType().startsRequest() && !visitor.test(decoder.event)) {
        return;
      }
    }
  }

  /** Visits at least the own key of each request of the selected firms. */
  static void visitKeys(byte[] payload, KeyVisitor visitor) {
    EventDecoder decoder = new EventDecoder(payload);
    if (decoder.version >= EventFormat.MASKED_VERSION) {
      BlockUnpacker.visitKeys(decoder.block, decoder.nextSequence, visitor);
      return;
    }
    OrderRequest request = decoder.event.request;
    while (decoder.readNextEvent()) {
      if (decoder.event.getType().startsRequest()) {
        visitor.visitKey(request.getFirm(), request.getInstrumentId(), request.getClientOrderId());
      }
    }
  }

  static boolean hasBusts(byte[] payload) {
    return (payload[0] & EventFormat.HAS_BUSTS) != 0;
  }

  /**
   * Returns false only if no event of the block has a firm that satisfies {@code condition}. This
   * is several times as fast as decoding the events.
   */
  static boolean mightHaveFirm(byte[] payload, IntPredicate condition) {
    EventDecoder decoder = new EventDecoder(payload);
    return decoder.version < EventFormat.MASKED_VERSION
        || hasBusts(payload)
        || BlockUnpacker.listsFirm(decoder.block, decoder.nextSequence, condition);
  }

  /** Takes the buffers of {@code finished}, if any, before the first event is read. */
  void reuseBuffers(@Nullable EventDecoder finished) {
    spareUnpacker = finished != null && finished.body instanceof BlockUnpacker used ? used : null;
  }

  int getVersion() {
    return version;
  }

  /** Returns the holder that {@link #readNextEvent} overwrites. */
  Event getEvent() {
    return event;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Decodes the next event, or returns false at the end of the block. */
  boolean readNextEvent() {
    if (body == null) {
      body =
          switch (version) {
            case EventFormat.MASKED_VERSION, EventFormat.UUID_VERSION ->
                BlockUnpacker.openBlock(block, nextSequence, event, spareUnpacker);
            case EventFormat.VARINT_VERSION -> new LegacyBlockDecoder(block, event);
            default -> new LegacyBlockUnpacker(block, event);
          };
    }
    if (!body.readEvent(nextSequence)) {
      return false;
    }
    nextSequence += event.getType().getSequenceCount();
    return true;
  }
}
