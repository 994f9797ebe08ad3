package com.rivanne.load.traffic;

import com.rivanne.codec.BitMixer;
import com.rivanne.codec.HexWords;
import com.rivanne.codec.LittleEndian;
import com.rivanne.load.workload.Flow.IdScheme;
import com.rivanne.protocol.ClientOrderId;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;

/**
 * Issues request keys, and converts them to and from client order IDs. Owned by one event loop.
 *
 * <p>A key packs an ID scheme (3 bits), a firm (20) and a counter that the loop's firms share (40).
 * Every scheme is invertible, so a fill leads to its order's record without a search.
 */
final class RequestKeys {
  static final long NONE = 0;

  private static final IdScheme[] SCHEMES = IdScheme.values();
  private static final int FIRM_SHIFT = 40;
  private static final int SCHEME_SHIFT = 60;
  private static final int MAX_FIRM = (1 << (SCHEME_SHIFT - FIRM_SHIFT)) - 1;
  private static final long COUNTER_MASK = (1L << FIRM_SHIFT) - 1;
  // More than a loop can issue in an epoch, so that IDs keep rising from one run to the next.
  private static final long IDS_PER_EPOCH = 2_000_000;
  private static final long TIMESTAMP_ORIGIN_NS = 1_800_000_000_000_000_000L;
  private static final long TIMESTAMP_STEP_NS = 1000;
  private static final long SCRAMBLE_FACTOR = 0x5851_F42D_4C95_7F2DL;
  private static final long UNSCRAMBLE_FACTOR =
      BigInteger.valueOf(SCRAMBLE_FACTOR).modInverse(BigInteger.TWO.pow(63)).longValueExact();
  private static final int HEX_DIGIT_COUNT = 16;

  private final byte[] prefixedId = "ORD-0000000000000000".getBytes(StandardCharsets.US_ASCII);
  private final byte[] textId = new byte[2 * HEX_DIGIT_COUNT];

  private long baseSerial;
  private long lastCounter;

  RequestKeys(int highestFirm) {
    if (highestFirm > MAX_FIRM) {
      throw new IllegalArgumentException("highestFirm " + highestFirm + " exceeds " + MAX_FIRM);
    }
  }

  void setFirstEpoch(long epoch) {
    baseSerial = epoch * IDS_PER_EPOCH;
  }

  static int getFirm(long key) {
    return (int) (key >>> FIRM_SHIFT) & MAX_FIRM;
  }

  static long getCounter(long key) {
    return key & COUNTER_MASK;
  }

  /** Returns the top 23 bits of a key. */
  static int packSender(int firm, IdScheme scheme) {
    return (int) (packKey(scheme, firm, 0) >>> FIRM_SHIFT);
  }

  long getLastCounter() {
    return lastCounter;
  }

  /** {@code counter} must exceed the last one. */
  long issueKey(int sender, long counter) {
    lastCounter = counter;
    return ((long) sender << FIRM_SHIFT) | counter;
  }

  void formatId(long key, ClientOrderId id) {
    long serial = baseSerial + (key & COUNTER_MASK);
    int schemeIndex = (int) (key >>> SCHEME_SHIFT);
    // Firms of the two usual schemes, whose ordinals are 0 and 1, alternate unpredictably.
    if (schemeIndex <= 1) {
      id.setNumber(Flags.selectValue(schemeIndex, scrambleSerial(serial, getFirm(key)), serial));
    } else {
      formatUnusualId(SCHEMES[schemeIndex], key, serial, id);
    }
  }

  private void formatUnusualId(IdScheme scheme, long key, long serial, ClientOrderId id) {
    switch (scheme) {
      case TIMESTAMP -> id.setNumber(TIMESTAMP_ORIGIN_NS + serial * TIMESTAMP_STEP_NS);
      case PREFIXED -> {
        writeHexDigits(serial, prefixedId, prefixedId.length - HEX_DIGIT_COUNT);
        id.setText(prefixedId, 0, prefixedId.length);
      }
      default -> {
        writeHexDigits(BitMixer.mixBits(key), textId, 0);
        writeHexDigits(scrambleSerial(serial, getFirm(key)), textId, HEX_DIGIT_COUNT);
        id.setText(textId, 0, textId.length);
      }
    }
  }

  /** Returns the key of {@code id}, or {@link #NONE} if this run has not issued it. */
  long parseId(int firm, ClientOrderId id) {
    if (!id.isNumber()) {
      if (id.getTextLength() == prefixedId.length) {
        return findIssuedKey(IdScheme.PREFIXED, firm, parseHexSuffix(id));
      }
      return id.getTextLength() == textId.length
          ? findIssuedKey(IdScheme.TEXT, firm, unscrambleSerial(parseHexSuffix(id), firm))
          : NONE;
    }
    long number = id.getNumber();
    long key = findIssuedKey(IdScheme.SEQUENTIAL, firm, number);
    if (key == NONE) {
      key = findIssuedKey(IdScheme.RANDOM, firm, unscrambleSerial(number, firm));
    }
    if (key == NONE && number % TIMESTAMP_STEP_NS == 0) {
      long serial = (number - TIMESTAMP_ORIGIN_NS) / TIMESTAMP_STEP_NS;
      key = findIssuedKey(IdScheme.TIMESTAMP, firm, serial);
    }
    return key;
  }

  private long findIssuedKey(IdScheme scheme, int firm, long serial) {
    long counter = serial - baseSerial;
    return counter > 0 && counter <= lastCounter ? packKey(scheme, firm, counter) : NONE;
  }

  private static long packKey(IdScheme scheme, int firm, long counter) {
    return ((long) scheme.ordinal() << SCHEME_SHIFT) | ((long) firm << FIRM_SHIFT) | counter;
  }

  /** A bijection on 63-bit values that differs between firms. */
  private static long scrambleSerial(long serial, int firm) {
    return ((serial * SCRAMBLE_FACTOR) ^ (firm * SCRAMBLE_FACTOR)) & Long.MAX_VALUE;
  }

  private static long unscrambleSerial(long scrambled, int firm) {
    return ((scrambled ^ (firm * SCRAMBLE_FACTOR)) * UNSCRAMBLE_FACTOR) & Long.MAX_VALUE;
  }

  private static void writeHexDigits(long value, byte[] target, int offset) {
    LittleEndian.putLong(target, offset, HexWords.formatWord(value >>> Integer.SIZE, 'a'));
    LittleEndian.putLong(target, offset + Long.BYTES, HexWords.formatWord(value, 'a'));
  }

  private static long parseHexSuffix(ClientOrderId id) {
    int offset = id.getTextLength() - HEX_DIGIT_COUNT;
    byte[] text = id.getTextBytes();
    return (HexWords.parseWord(LittleEndian.getLong(text, offset)) << Integer.SIZE)
        | HexWords.parseWord(LittleEndian.getLong(text, offset + Long.BYTES));
  }
}
