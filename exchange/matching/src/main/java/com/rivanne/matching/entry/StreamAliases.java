package com.rivanne.matching.entry;

import static com.rivanne.protocol.ClientOrderId.TEXT_WORD_COUNT;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.column.PrefixCodec;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * For each alias of a client stream, the last logged request, to which the next row refers. A
 * replica's table is a function of its log. A leader has a second one, which is ahead by the
 * entries in flight, and refers only to aliases that it has defined itself. Not thread-safe.
 *
 * <p>The aliases are replicated state. Each leader defines its own. It starts again at 65,535
 * streams, or from 4,096 on once it has logged 256 requests for each.
 *
 * <p>A request is stored whole, in about 30 B, if it is the first under its alias, changes the
 * stream's trading day or session, or has a price from 214,748.3648 or a quantity from 2^26 on.
 */
public final class StreamAliases {
  static final int MAX_ALIAS_COUNT = Character.MAX_VALUE;

  private static final int STREAM_ID = 0;
  private static final int SEQUENCE = 1;
  private static final int BASE_ID = 2;
  // The firm in the low half, and above it the day stamp and HAS_SESSION.
  private static final int SENDER = 3;
  private static final int ALIAS_WORDS = 4;
  private static final long HAS_SESSION = Long.MIN_VALUE;

  private static final int SESSION_ID = 0;
  private static final int GRACE_PERIOD_MS = 1;
  private static final int SESSION_WORDS = 2;

  private static final int SERIAL_ID_BITS = 48;
  private static final int INITIAL_CAPACITY = 4;

  private long[] words = new long[INITIAL_CAPACITY * ALIAS_WORDS];
  // Separate, so that other streams take half a cache line.
  private long[] sessions = new long[INITIAL_CAPACITY * SESSION_WORDS];
  // The base of each alias for the PrefixCodec. Empty until an ID is text.
  private long[] texts = {};
  private int aliasCount;
  // Unlike the length of an array, it is known without a cache miss.
  private int aliasMask = INITIAL_CAPACITY - 1;

  /** {@code alias} must be defined, here and in the other getters. */
  long getStreamId(int alias) {
    return words[alias * ALIAS_WORDS + STREAM_ID];
  }

  long getSequence(int alias) {
    return words[alias * ALIAS_WORDS + SEQUENCE];
  }

  long getBaseId(int alias) {
    return words[alias * ALIAS_WORDS + BASE_ID];
  }

  int getFirm(int alias) {
    return (int) words[alias * ALIAS_WORDS + SENDER];
  }

  /** Reads an alias, which need not be defined, into the CPU cache. Returns an arbitrary value. */
  long preloadAlias(int alias) {
    int offset = (alias & aliasMask) * ALIAS_WORDS;
    return words[offset] + words[offset + ALIAS_WORDS - 1];
  }

  /**
   * As {@link #preloadAlias}, for the base of its text IDs. Callers pass 0 for a row without text,
   * which saves an unpredictable branch.
   */
  long preloadText(int alias) {
    int offset = (alias & aliasMask) * TEXT_WORD_COUNT;
    return offset < texts.length ? texts[offset] + texts[offset + TEXT_WORD_COUNT - 1] : 0;
  }

  /** Redefines {@code alias}, or adds it if it is the lowest undefined one. */
  void defineAlias(int alias, RequestRecord record) {
    if (alias >= aliasCount) {
      addAlias(alias);
    }
    OrderRequest request = record.getRequest();
    int offset = alias * ALIAS_WORDS;
    words[offset + STREAM_ID] = record.getStreamId();
    words[offset + SEQUENCE] = record.getSequence();
    words[offset + BASE_ID] = request.getClientOrderId().getNumber();
    boolean hasSession = record.hasSession();
    words[offset + SENDER] =
        request.getFirm()
            | ((long) request.getDayStamp() << Integer.SIZE)
            | (hasSession ? HAS_SESSION : 0);
    sessions[alias * SESSION_WORDS + SESSION_ID] = hasSession ? record.getSessionId() : 0;
    sessions[alias * SESSION_WORDS + GRACE_PERIOD_MS] = hasSession ? record.getGracePeriodMs() : 0;
    // The leader's table lacks the text that an earlier leader left under this alias.
    if (texts.length > 0) {
      Arrays.fill(texts, alias * TEXT_WORD_COUNT, (alias + 1) * TEXT_WORD_COUNT, 0);
    }
    offerText(alias, request.getClientOrderId());
  }

  /** Appends the IDs of a request of {@code alias}, of which at least one is text. */
  void writeTextIds(int alias, OrderRequest request, PrefixCodec codec, ByteWriter target) {
    int offset = alias * TEXT_WORD_COUNT;
    codec.writeId(request.getClientOrderId(), reserveTexts(), offset, target);
    offerText(alias, request.getClientOrderId());
    if (request.hasOriginalId()) {
      codec.writeId(request.getOriginalClientOrderId(), texts, offset, target);
    }
  }

  /** Reads the output of {@link #writeTextIds} into a request that has its attributes already. */
  void readTextIds(int alias, ByteReader source, PrefixCodec codec, OrderRequest request) {
    int offset = alias * TEXT_WORD_COUNT;
    codec.readId(source, reserveTexts(), offset, request.getClientOrderId());
    offerText(alias, request.getClientOrderId());
    if (request.hasOriginalId()) {
      codec.readId(source, texts, offset, request.getOriginalClientOrderId());
    }
  }

  /** Returns whether {@link #copyNextRequest} would give {@code record} its day and session. */
  boolean matchesContext(int alias, RequestRecord record) {
    long sender = words[alias * ALIAS_WORDS + SENDER];
    if (getDayStamp(sender) != record.getRequest().getDayStamp()) {
      return false;
    }
    if ((sender & HAS_SESSION) == 0 || !record.getRequest().hasTerms()) {
      return !record.hasSession();
    }
    return sessions[alias * SESSION_WORDS + SESSION_ID] == record.getSessionId()
        && sessions[alias * SESSION_WORDS + GRACE_PERIOD_MS] == record.getGracePeriodMs();
  }

  /**
   * Advances {@code alias} by one request, and sets the stream position, firm, day and session of
   * {@code record}, which has its attributes already.
   */
  void copyNextRequest(int alias, int firmStep, boolean predecessorRequired, RequestRecord record) {
    checkDefined(alias);
    long sequence = getSequence(alias) + 1;
    long sender = advanceStream(alias, sequence, firmStep);
    record.setStreamPosition(getStreamId(alias), sequence, predecessorRequired);
    record.getRequest().setFirm((int) sender).setDayStamp(getDayStamp(sender));
    if ((sender & HAS_SESSION) == 0 || !record.getRequest().hasTerms()) {
      record.setSession(0, 0);
    } else {
      int offset = alias * SESSION_WORDS;
      record.setSession(sessions[offset + SESSION_ID], (int) sessions[offset + GRACE_PERIOD_MS]);
    }
  }

  /** Returns the new sender word. The firm must stay a non-negative int. */
  long advanceStream(int alias, long sequence, int firmStep) {
    int offset = alias * ALIAS_WORDS;
    words[offset + SEQUENCE] = sequence;
    words[offset + SENDER] += firmStep;
    return words[offset + SENDER];
  }

  void skipSequences(int alias, long count) {
    checkDefined(alias);
    words[alias * ALIAS_WORDS + SEQUENCE] += count;
  }

  void setBaseId(int alias, long id) {
    words[alias * ALIAS_WORDS + BASE_ID] = id;
  }

  /**
   * Makes {@code id} the base, unless the base looks like a serial number. Firms with random IDs
   * then do not disturb the others of their stream.
   */
  void offerWideId(int alias, long id) {
    long baseId = getBaseId(alias);
    long serialMask = ((baseId >>> SERIAL_ID_BITS) - 1) >> 63;
    setBaseId(alias, (baseId & serialMask) | (id & ~serialMask));
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    int count = aliasCount;
    long[] wordsCopy = Arrays.copyOf(words, count * ALIAS_WORDS);
    long[] sessionsCopy = Arrays.copyOf(sessions, count * SESSION_WORDS);
    long[] textsCopy = Arrays.copyOf(texts, Math.min(texts.length, count * TEXT_WORD_COUNT));
    return writer -> {
      writer.writeVarInt(count);
      Arrays.stream(wordsCopy).forEach(writer::writeVarLong);
      Arrays.stream(sessionsCopy).forEach(writer::writeVarLong);
      writer.writeBoolean(textsCopy.length > 0);
      Arrays.stream(textsCopy).forEach(writer::writeVarLong);
    };
  }

  /** Loads the output of {@link #captureState} into this empty table. */
  public void restoreState(ByteReader reader) {
    for (int count = reader.readCount(); aliasCount < count; ) {
      addAlias(aliasCount);
    }
    for (int offset = 0; offset < aliasCount * ALIAS_WORDS; offset++) {
      words[offset] = reader.readVarLong();
    }
    for (int offset = 0; offset < aliasCount * SESSION_WORDS; offset++) {
      sessions[offset] = reader.readVarLong();
    }
    if (reader.readBoolean()) {
      reserveTexts();
      for (int offset = 0; offset < aliasCount * TEXT_WORD_COUNT; offset++) {
        texts[offset] = reader.readVarLong();
      }
    }
  }

  public long estimateHeapBytes() {
    return ((long) words.length + sessions.length + texts.length) * Long.BYTES;
  }

  /** Makes {@code id} the base of the alias's text IDs, unless it is a number. */
  private void offerText(int alias, ClientOrderId id) {
    if (!id.isNumber()) {
      id.copyTextWords(reserveTexts(), alias * TEXT_WORD_COUNT);
    }
  }

  private long[] reserveTexts() {
    if (texts.length == 0) {
      texts = new long[(aliasMask + 1) * TEXT_WORD_COUNT];
    }
    return texts;
  }

  private void checkDefined(int alias) {
    if (alias >= aliasCount) {
      throw new MalformedDataException("row has the undefined alias " + alias);
    }
  }

  private void addAlias(int alias) {
    if (alias != aliasCount || alias == MAX_ALIAS_COUNT) {
      throw new MalformedDataException(
          "new alias %d is not the next of %d, or exceeds the limit of %d aliases"
              .formatted(alias, aliasCount, MAX_ALIAS_COUNT));
    }
    if (aliasCount++ * ALIAS_WORDS == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
      sessions = Arrays.copyOf(sessions, 2 * sessions.length);
      texts = Arrays.copyOf(texts, 2 * texts.length);
      aliasMask = 2 * aliasMask + 1;
    }
  }

  private static int getDayStamp(long sender) {
    return (int) ((sender & ~HAS_SESSION) >>> Integer.SIZE);
  }
}
