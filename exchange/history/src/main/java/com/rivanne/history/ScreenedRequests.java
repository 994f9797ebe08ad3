package com.rivanne.history;

import java.util.Arrays;

/**
 * The requests for which a {@link KeyScreener} has not found the default verdict, in log order. A
 * <i>reference</i> has a new ID, and names that of a recent request. A <i>lookup</i> needs the
 * applied state. Both lists are read once. Not thread-safe.
 */
final class ScreenedRequests {
  /** The request number at the end of a list. */
  static final long NO_MORE = Long.MAX_VALUE;

  // The fields of a lookup. Users and carriers are those of InFlightKeys just before the request.
  static final int NUMBER = 0;
  static final int RECORD_OFFSET = 1;
  static final int OWN_USER = 2;
  static final int OWN_CARRIER = 3;
  static final int ORIGINAL_USER = 4;
  static final int ORIGINAL_CARRIER = 5;
  private static final int LOOKUP_WORDS = 6;
  private static final int REFERENCE_WORDS = 2;

  private long[] lookups = new long[16 * LOOKUP_WORDS];
  private int lookupEndOffset;
  private int lookupReadOffset;
  // The request's number, and the distance to the one that it names.
  private long[] references = new long[16 * REFERENCE_WORDS];
  private int referenceEndOffset;
  private int referenceReadOffset;

  void clear() {
    lookupEndOffset = 0;
    lookupReadOffset = 0;
    referenceEndOffset = 0;
    referenceReadOffset = 0;
  }

  void addLookup(
      long number,
      int recordOffset,
      long ownUser,
      long ownCarrier,
      long originalUser,
      long originalCarrier) {
    int offset = lookupEndOffset;
    if (offset == lookups.length) {
      lookups = Arrays.copyOf(lookups, 2 * offset);
    }
    lookups[offset + NUMBER] = number;
    lookups[offset + RECORD_OFFSET] = recordOffset;
    lookups[offset + OWN_USER] = ownUser;
    lookups[offset + OWN_CARRIER] = ownCarrier;
    lookups[offset + ORIGINAL_USER] = originalUser;
    lookups[offset + ORIGINAL_CARRIER] = originalCarrier;
    lookupEndOffset = offset + LOOKUP_WORDS;
  }

  void addReference(long number, long distance) {
    int offset = referenceEndOffset;
    if (offset == references.length) {
      references = Arrays.copyOf(references, 2 * offset);
    }
    references[offset] = number;
    references[offset + 1] = distance;
    referenceEndOffset = offset + REFERENCE_WORDS;
  }

  /** Returns a field of the unread lookup at {@code index}, or NO_MORE if there is none. */
  long getLookupField(int index, int field) {
    int offset = lookupReadOffset + index * LOOKUP_WORDS;
    return offset < lookupEndOffset ? lookups[offset + field] : NO_MORE;
  }

  void removeLookup() {
    lookupReadOffset += LOOKUP_WORDS;
  }

  /** Returns the request number of the first unread reference, or NO_MORE. */
  long getReferenceNumber() {
    return referenceReadOffset < referenceEndOffset ? references[referenceReadOffset] : NO_MORE;
  }

  /** Returns the distance of the removed reference. */
  int removeReference() {
    referenceReadOffset += REFERENCE_WORDS;
    return (int) references[referenceReadOffset - 1];
  }
}
