package com.rivanne.replication.disk;

/**
 * Divides a node's free disk space among the snapshot downloads of all of its event loops.
 * Thread-safe, and never blocks on the disk.
 */
public final class DownloadSpace {
  // The free space at the last poll, plus the value of writtenBytes before that poll.
  private long capacityBytes;
  private long writtenBytes;
  private long totalReservedBytes;

  /** The space of one download. */
  public final class Reservation {
    private long reservedBytes;

    private Reservation() {}

    /** Returns whether {@code byteCount} bytes fit beside the other reservations. */
    public boolean canReserve(long byteCount) {
      synchronized (DownloadSpace.this) {
        long otherBytes = totalReservedBytes - reservedBytes;
        return byteCount <= Math.max(0, capacityBytes - writtenBytes - otherBytes);
      }
    }

    /** Sets the reservation to {@code byteCount}, or returns false if that does not fit. */
    public boolean tryReserve(long byteCount) {
      synchronized (DownloadSpace.this) {
        if (!canReserve(byteCount)) {
          return false;
        }
        setReservedBytes(byteCount);
        return true;
      }
    }

    /** Records that the reserved bytes in excess of {@code remainingBytes} are on the disk. */
    public void recordWrite(long remainingBytes) {
      synchronized (DownloadSpace.this) {
        if (remainingBytes < reservedBytes) {
          writtenBytes += reservedBytes - remainingBytes;
          setReservedBytes(remainingBytes);
        }
      }
    }

    public void releaseBytes() {
      synchronized (DownloadSpace.this) {
        setReservedBytes(0);
      }
    }

    private void setReservedBytes(long byteCount) {
      totalReservedBytes += byteCount - reservedBytes;
      reservedBytes = byteCount;
    }
  }

  public Reservation createReservation() {
    return new Reservation();
  }

  /** Returns the total that downloads have written. */
  synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  /** Adopts a poll that began when {@link #getWrittenBytes} was {@code earlierWrittenBytes}. */
  synchronized void recordPoll(long freeBytes, long earlierWrittenBytes) {
    capacityBytes = Math.min(freeBytes, Long.MAX_VALUE - earlierWrittenBytes) + earlierWrittenBytes;
  }
}
