package com.rivanne.operator;

/** The requested epochs precede those that the source holds. */
public final class ArchivedException extends OperatorException {
  private static final long serialVersionUID = 1;

  private final long archivedEpoch;

  public ArchivedException(long archivedEpoch) {
    super(
        "the epochs through " + archivedEpoch + " are only in the archives of their trading days");
    this.archivedEpoch = archivedEpoch;
  }

  public long getArchivedEpoch() {
    return archivedEpoch;
  }
}
