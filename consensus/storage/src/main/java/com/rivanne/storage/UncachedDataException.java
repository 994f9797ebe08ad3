package com.rivanne.storage;

/** Ends a read in {@link ReadMode#CACHED_ONLY} that would block. A worker must repeat it. */
public final class UncachedDataException extends RuntimeException {
  // Has no stack trace, because throwing must be cheap.
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final UncachedDataException INSTANCE = new UncachedDataException();

  private static final long serialVersionUID = 1;

  private UncachedDataException() {
    super(
        "the data is not in the page cache",
        null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
  }
}
