package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.fix.message.FixRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the text of the orders, cancels and replaces that are pending, or whose direct answers are
 * unconfirmed. A reset makes the initiator discard its own copies, so the connection that follows
 * it resends these to itself, under negative MsgSeqNums. Owned by the event loop.
 */
public final class UnansweredRequests {
  // Several times what a stored session holds, because most pending requests are then accepted.
  private static final int MAX_TEXT_BYTES = 64 << 10;
  private static final int MAX_COUNT_BYTES = 5;

  /**
   * A request as the gateway has received it.
   *
   * @param sequence negative if a reset has followed it
   * @param tradingDay the earliest day on which the initiator can have sent it
   */
  public record StoredRequest(int sequence, int tradingDay, String text) {
    private static StoredRequest readFrom(ByteReader reader) {
      return new StoredRequest(reader.readInt(), reader.readVarInt(), reader.readString());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeInt(sequence);
      writer.writeVarInt(tradingDay);
      writer.writeString(text);
    }
  }

  // Those that precede a reset, and that this connection has yet to process. Oldest first.
  private final List<StoredRequest> earlierRequests = new ArrayList<>();
  // May also hold requests that have been accepted since.
  private final NavigableMap<Integer, StoredRequest> pendingBySequence = new TreeMap<>();
  // By the outbound MsgSeqNum of the answer.
  private final NavigableMap<Integer, StoredRequest> answeredRequests = new TreeMap<>();
  private IntPredicate isPending = _ -> false;
  private int textBytes;
  private boolean connectionEnded;

  /** Loads the output of {@link #writeTo}. */
  void readFrom(ByteReader reader) {
    earlierRequests.addAll(ListCodec.readList(reader, StoredRequest::readFrom));
  }

  /**
   * Writes the oldest requests that fit in {@code maxBytes}. Those of this connection are left out
   * until it has ended.
   */
  void writeTo(ByteWriter writer, int maxBytes) {
    NavigableMap<Integer, StoredRequest> requests = new TreeMap<>();
    Stream.of(
            earlierRequests.stream(),
            answeredRequests.values().stream(),
            pendingBySequence.values().stream().filter(stored -> isPending.test(stored.sequence())))
        .flatMap(stream -> stream)
        .filter(stored -> connectionEnded || stored.sequence() < 0)
        .forEach(stored -> requests.put(stored.sequence(), stored));
    ByteWriter encoded = new ByteWriter();
    List<StoredRequest> fittingRequests = new ArrayList<>();
    for (StoredRequest stored : requests.values()) {
      stored.writeTo(encoded);
      if (encoded.getLength() + MAX_COUNT_BYTES > maxBytes) {
        break;
      }
      fittingRequests.add(stored);
    }
    ListCodec.writeList(writer, fittingRequests, StoredRequest::writeTo);
  }

  /**
   * Keeps the loaded requests that the initiator cannot resend. Those of a closed day are dropped,
   * because their answers could be taken for those of new requests under the same ClOrdIDs.
   */
  public void applyLogon(boolean followsReset, int openDay) {
    earlierRequests.removeIf(
        stored -> stored.tradingDay() != openDay || (stored.sequence() >= 0 && !followsReset));
    for (int index = 0; index < earlierRequests.size(); index++) {
      earlierRequests.set(
          index,
          new StoredRequest(
              index - earlierRequests.size(), openDay, earlierRequests.get(index).text()));
    }
  }

  public void clearRequests() {
    earlierRequests.clear();
    pendingBySequence.clear();
    answeredRequests.clear();
    textBytes = 0;
  }

  /** {@code predicate} tells whether a MsgSeqNum is neither accepted nor answered. */
  public void setPendingPredicate(IntPredicate predicate) {
    isPending = predicate;
  }

  public List<String> listEarlierTexts() {
    return earlierRequests.stream().map(StoredRequest::text).toList();
  }

  public @Nullable StoredRequest pollEarlierRequest() {
    return earlierRequests.isEmpty() ? null : earlierRequests.removeFirst();
  }

  /** Call before {@code request} is processed. */
  public void addRequest(FixRequest request, String text) {
    while (!pendingBySequence.isEmpty() && !isPending.test(pendingBySequence.firstKey())) {
      textBytes -= pendingBySequence.pollFirstEntry().getValue().text().length();
    }
    if (request.changesOrders() && textBytes + text.length() <= MAX_TEXT_BYTES) {
      textBytes += text.length();
      pendingBySequence.put(
          request.sequence(), new StoredRequest(request.sequence(), request.tradingDay(), text));
    }
  }

  void recordAnswer(FixRequest request, int answerSequence) {
    StoredRequest answered = pendingBySequence.remove(request.sequence());
    if (answered != null) {
      answeredRequests.put(answerSequence, answered);
    }
  }

  /** Forgets the requests whose answers precede the outbound {@code endSequence}. */
  void confirmAnswers(int endSequence) {
    while (!answeredRequests.isEmpty() && answeredRequests.firstKey() < endSequence) {
      textBytes -= answeredRequests.pollFirstEntry().getValue().text().length();
    }
  }

  /** Call before the final save. */
  public void endConnection() {
    connectionEnded = true;
  }
}
