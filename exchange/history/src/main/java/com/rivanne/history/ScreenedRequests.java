package com.rivanne.history;

import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive requests that a {@link KeyScreener} has seen, on their way to the {@link
 * VerdictWriter}. It lists those without the default verdict: a <i>reference</i> has a new ID, and
 * names that of a recent request, and a <i>lookup</i> needs the applied state. Both lists are read
 * once. Not thread-safe.
 */
public final class ScreenedRequests {
  /** See {@link #getLookupOffset}. */
  public static final int NO_LOOKUP = -1;

  // The fields of a lookup. POSITION counts these requests from 0.
  private static final int POSITION = 0;
  private static final int RECORD_OFFSET = 1;
  private static final int OWN_USER = 2;
  private static final int OWN_CARRIER = 3;
  private static final int ORIGINAL_USER = 4;
  private static final int ORIGINAL_CARRIER = 5;
  // One of the following two, or an index in foundUses.
  private static final int OWN_USE = 6;
  private static final int NEW_ID = -1;
  private static final int UNKNOWN_USE = -2;
  private static final int LOOKUP_WORDS = 7;
  // A reference is a position, and then the distance to the request that it names.
  private static final int REFERENCE_WORDS = 2;

  private final KeyUses readUses = new KeyUses();
  private final List<FirstUse> foundUses = new ArrayList<>();
  private long precedingCount;
  private long releasedCount;
  private long[] lookups = new long[16 * LOOKUP_WORDS];
  private int lookupEndOffset;
  private int lookupReadOffset;
  private int[] references = new int[16 * REFERENCE_WORDS];
  private int referenceEndOffset;
  private int referenceReadOffset;

  /** What the screener knew about the keys of a request just before that was added. */
  static final class KeyUses {
    /** The original user of a request with no own user, which names a carrier that is recent. */
    static final long REFERABLE = -1;

    long ownUser;
    long ownCarrier;
    long originalUser;
    long originalCarrier;
    boolean ownIdNew;
    // The use that the own ID repeats, under the days at the screening.
    @Nullable FirstUse ownUse;
  }

  /**
   * Returns the record offset of a request that needs a lookup, or {@link #NO_LOOKUP} if fewer of
   * the first {@code endPosition} requests need one.
   *
   * @param index counts the lookups that {@link #resolveLookups} has not finished
   */
  public int getLookupOffset(int index, int endPosition) {
    int offset = lookupReadOffset + index * LOOKUP_WORDS;
    return offset < lookupEndOffset && lookups[offset + POSITION] < endPosition
        ? (int) lookups[offset + RECORD_OFFSET]
        : NO_LOOKUP;
  }

  /**
   * Adds the verdicts through those of the next lookups, whose requests are given. Returns false if
   * one of them waits for a search.
   */
  public boolean resolveLookups(VerdictWriter verdicts, OrderRequest[] requests, int lookupCount) {
    startLookups(verdicts, requests, 0, lookupCount);
    for (int index = 0; index < lookupCount; index++) {
      addVerdicts(verdicts, (int) lookups[lookupReadOffset + POSITION]);
      if (!verdicts.addLookup(index, requests[index], readUses(0), releasedCount)) {
        return false;
      }
      lookupReadOffset += LOOKUP_WORDS;
    }
    return true;
  }

  /** Queues the searches that the lookups from {@code firstIndex} on will probably need. */
  public void prefetchLookups(
      VerdictWriter verdicts, OrderRequest[] requests, int firstIndex, int lookupCount) {
    startLookups(verdicts, requests, firstIndex, lookupCount);
    for (int index = 0; index < lookupCount; index++) {
      verdicts.prefetchLookup(index, requests[index], readUses(firstIndex + index));
    }
  }

  /** Adds the verdicts before {@code endPosition}, none of which may need a lookup. */
  public void addVerdicts(VerdictWriter verdicts, int endPosition) {
    while (referenceReadOffset < referenceEndOffset
        && references[referenceReadOffset] < endPosition) {
      verdicts.addDefaults(precedingCount + references[referenceReadOffset]);
      verdicts.addReference(references[referenceReadOffset + 1]);
      referenceReadOffset += REFERENCE_WORDS;
    }
    verdicts.addDefaults(precedingCount + endPosition);
  }

  /**
   * Makes the first request follow {@code newPrecedingCount} others, of which {@link InFlightKeys}
   * has released {@code newReleasedCount}.
   */
  void clear(long newPrecedingCount, long newReleasedCount) {
    releasedCount = newReleasedCount;
    precedingCount = newPrecedingCount;
    foundUses.clear();
    lookupEndOffset = 0;
    lookupReadOffset = 0;
    referenceEndOffset = 0;
    referenceReadOffset = 0;
  }

  long getPrecedingCount() {
    return precedingCount;
  }

  void addLookup(long number, int recordOffset, KeyUses uses) {
    int offset = lookupEndOffset;
    if (offset == lookups.length) {
      lookups = Arrays.copyOf(lookups, 2 * offset);
    }
    lookups[offset + POSITION] = number - 1 - precedingCount;
    lookups[offset + RECORD_OFFSET] = recordOffset;
    lookups[offset + OWN_USER] = uses.ownUser;
    lookups[offset + OWN_CARRIER] = uses.ownCarrier;
    lookups[offset + ORIGINAL_USER] = uses.originalUser;
    lookups[offset + ORIGINAL_CARRIER] = uses.originalCarrier;
    lookups[offset + OWN_USE] = uses.ownIdNew ? NEW_ID : UNKNOWN_USE;
    if (uses.ownUse != null) {
      lookups[offset + OWN_USE] = foundUses.size();
      foundUses.add(uses.ownUse);
    }
    lookupEndOffset = offset + LOOKUP_WORDS;
  }

  void addReference(long number, long carrier) {
    int offset = referenceEndOffset;
    if (offset == references.length) {
      references = Arrays.copyOf(references, 2 * offset);
    }
    references[offset] = (int) (number - 1 - precedingCount);
    references[offset + 1] = (int) (number - carrier);
    referenceEndOffset = offset + REFERENCE_WORDS;
  }

  private void startLookups(
      VerdictWriter verdicts, OrderRequest[] requests, int firstIndex, int lookupCount) {
    int offset = lookupReadOffset + firstIndex * LOOKUP_WORDS + OWN_USE;
    verdicts.startLookups(
        requests,
        lookupCount,
        index -> lookups[offset + index * LOOKUP_WORDS] == UNKNOWN_USE,
        releasedCount);
  }

  private KeyUses readUses(int index) {
    int offset = lookupReadOffset + index * LOOKUP_WORDS;
    readUses.ownUser = lookups[offset + OWN_USER];
    readUses.ownCarrier = lookups[offset + OWN_CARRIER];
    readUses.originalUser = lookups[offset + ORIGINAL_USER];
    readUses.originalCarrier = lookups[offset + ORIGINAL_CARRIER];
    int ownUse = (int) lookups[offset + OWN_USE];
    readUses.ownIdNew = ownUse == NEW_ID;
    readUses.ownUse = ownUse >= 0 ? foundUses.get(ownUse) : null;
    return readUses;
  }
}
