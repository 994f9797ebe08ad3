package com.rivanne.fix.session;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.CheckpointCopy;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A payload that any two of three {@linkplain CheckpointCopy copies} can read and write. Each copy
 * is a Paxos acceptor, whose rules this class applies by compare-and-set. A connection reads once,
 * and then writes. Its first write takes the payload over: it fails if another connection has
 * written since the read, and otherwise makes every earlier connection's writes fail. Owned by the
 * event loop.
 *
 * <ul>
 *   <li>The ledger is asked only while a shard is late, or to give it its first record.
 *   <li>The first takeover needs the home copy, which alone has the payload of an earlier release.
 *   <li>After that, a ledger without a record may have lost one in a recovery. It votes again only
 *       for a connection that has taken over without it.
 *   <li>A recovery gives that ledger a version above 0, and the connection may have been replaced
 *       before it. The shards must then confirm a write that began after that version was read.
 * </ul>
 */
final class ReplicatedCheckpoint {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(300);
  // How long the other copies get to outvote one that has a later record.
  private static final long CONFLICT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  interface Listener {
    /** {@code payload} is empty if none was written. */
    void onRead(byte[] payload);

    void onWrite();

    /** Another connection has written the payload since this one read or wrote it. */
    void onConflict();

    /** A limit on stored checkpoints has refused the operation. */
    void onLimit();

    void onMalformedValue(MalformedDataException cause);
  }

  private enum Phase {
    IDLE,
    READ,
    PROMISE,
    ACCEPT
  }

  private final EventLoop loop;
  private final String name;
  private final Consumer<SwapCheckpoint> sender;
  private final Listener listener;
  private final long writerId;
  // In the order of CheckpointCopy.
  private final List<Copy> copies = new ArrayList<>();
  private Phase phase = Phase.IDLE;
  private long phaseStartNs;
  private CopyRecord loadedRecord = CopyRecord.EMPTY;
  // The latest write of this connection.
  private CopyRecord ownRecord = CopyRecord.EMPTY;
  private long ledgerVersionAtPhaseStart;
  // After the ledger answered with this version, the shards showed that no takeover has followed.
  private long confirmedLedgerVersion;
  private boolean takenOver;
  private boolean conflicted;

  ReplicatedCheckpoint(
      EventLoop loop, String name, Consumer<SwapCheckpoint> sender, Listener listener) {
    this.loop = loop;
    this.name = name;
    this.sender = sender;
    this.listener = listener;
    writerId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  boolean isIdle() {
    return phase == Phase.IDLE;
  }

  /** A venue with one shard has only the home copy, because it cannot trade without that shard. */
  void readPayload(int shardCount) {
    for (CheckpointCopy location : CheckpointCopy.values()) {
      if (shardCount > 1 || location == CheckpointCopy.HOME) {
        copies.add(new Copy(location));
      }
    }
    startPhase(Phase.READ);
  }

  /** Call while idle, after the read. After a conflict, it does nothing. */
  void writePayload(byte[] payload) {
    if (!conflicted) {
      long ballot = takenOver ? ownRecord.ballot() : chooseBallot();
      ownRecord = new CopyRecord(writerId, ballot, ballot, ownRecord.writeNumber() + 1, payload);
      startPhase(takenOver ? Phase.ACCEPT : Phase.PROMISE);
    }
  }

  /** Call after each logon to the gateway, because a recovery of the ledger ends its sessions. */
  void rereadLedger() {
    copies.replaceAll(
        copy -> copy.location == CheckpointCopy.LEDGER ? new Copy(copy.location) : copy);
  }

  /** Returns whether the ledger gets its record only after another write. */
  boolean needsWrite() {
    return takenOver
        && !conflicted
        && copies.stream().anyMatch(copy -> copy.isKnown() && !copy.limitReached && !canVote(copy));
  }

  void repeatSwaps() {
    copies.forEach(Copy::repeatSwap);
  }

  void onTick() {
    for (Copy copy : copies) {
      if (!isNeeded(copy)) {
        copy.pendingSwap = null;
      } else if (loop.getTimeNs() - copy.sentAtNs >= RETRY_INTERVAL_NS) {
        copy.repeatSwap();
      }
    }
    advancePhase();
  }

  void onCheckpoint(Checkpoint current) {
    try {
      for (Copy copy : copies) {
        if (copy.name.equals(current.name())) {
          copy.applyAnswer(current);
        }
      }
    } catch (MalformedDataException e) {
      phase = Phase.IDLE;
      listener.onMalformedValue(e);
      return;
    }
    advancePhase();
  }

  /** The clock only makes it likely that the ballot exceeds those of the copies that are unread. */
  private long chooseBallot() {
    long ballot = TimeUnit.MICROSECONDS.toMillis(loop.getWallTimeUs());
    for (Copy copy : copies) {
      ballot = Math.max(ballot, copy.stored.promisedBallot() + 1);
    }
    return ballot;
  }

  private void startPhase(Phase next) {
    phase = next;
    phaseStartNs = loop.getTimeNs();
    ledgerVersionAtPhaseStart = copies.getLast().version;
    sendSwaps();
  }

  private void advancePhase() {
    if (phase == Phase.READ) {
      loadedRecord = findLatestRecord();
    } else if (phase == Phase.PROMISE && isFirstTakeover() && hasCompletedPhase(getHome())) {
      confirmedLedgerVersion = ledgerVersionAtPhaseStart;
    }
    if (isIdle()) {
      sendSwaps();
    } else if (hasQuorum()) {
      completePhase();
    } else if (getHome().limitReached || lacksQuorumWithout(copy -> copy.limitReached)) {
      phase = Phase.IDLE;
      listener.onLimit();
    } else if (hasConflict()) {
      phase = Phase.IDLE;
      conflicted = true;
      listener.onConflict();
    } else {
      sendSwaps();
    }
  }

  private void completePhase() {
    if (phase == Phase.READ) {
      phase = Phase.IDLE;
      listener.onRead(loadedRecord.payload());
    } else if (phase == Phase.PROMISE) {
      startPhase(Phase.ACCEPT);
    } else {
      takenOver = true;
      confirmedLedgerVersion = ledgerVersionAtPhaseStart;
      startPhase(Phase.IDLE);
      listener.onWrite();
    }
  }

  /** The home copy wins among equals, as among those without a ballot. */
  private CopyRecord findLatestRecord() {
    return copies.stream()
        .map(copy -> copy.stored)
        .reduce((first, next) -> CopyRecord.PAYLOAD_ORDER.compare(next, first) > 0 ? next : first)
        .orElseThrow();
  }

  private boolean hasQuorum() {
    return !lacksQuorumWithout(copy -> !canVote(copy) || !hasCompletedPhase(copy));
  }

  private boolean hasConflict() {
    return lacksQuorumWithout(this::hasLaterRecord)
        || (loop.getTimeNs() - phaseStartNs >= CONFLICT_TIMEOUT_NS
            && copies.stream().anyMatch(this::hasLaterRecord));
  }

  private boolean lacksQuorumWithout(Predicate<Copy> isExcluded) {
    return copies.stream().filter(isExcluded).count() * 2 > copies.size()
        || (isFirstTakeover() && isExcluded.test(getHome()));
  }

  private boolean isFirstTakeover() {
    return !takenOver && loadedRecord.promisedBallot() == 0;
  }

  private boolean canVote(Copy copy) {
    if (copy.location != CheckpointCopy.LEDGER || copy.hasRecord()) {
      return true;
    }
    return (takenOver || isFirstTakeover())
        && (phase == Phase.READ || copy.version == 0 || copy.version == confirmedLedgerVersion);
  }

  private boolean hasCompletedPhase(Copy copy) {
    return switch (phase) {
      case READ -> copy.isKnown() && !copy.limitReached;
      case PROMISE -> copy.stored.writerId() == writerId;
      case ACCEPT, IDLE -> CopyRecord.PAYLOAD_ORDER.compare(copy.stored, ownRecord) == 0;
    };
  }

  /** Returns whether the record of {@code copy} forbids the promise or the write. */
  private boolean hasLaterRecord(Copy copy) {
    CopyRecord stored = copy.stored;
    return switch (phase) {
      case READ -> false;
      case PROMISE ->
          !hasCompletedPhase(copy)
              && (stored.promisedBallot() >= ownRecord.ballot()
                  || CopyRecord.PAYLOAD_ORDER.compare(stored, loadedRecord) > 0);
      case ACCEPT, IDLE -> stored.promisedBallot() > ownRecord.ballot();
    };
  }

  private void sendSwaps() {
    for (Copy copy : copies) {
      if (copy.pendingSwap != null || !isNeeded(copy)) {
        continue;
      }
      if (!copy.isKnown()) {
        copy.sendSwap(new byte[0]);
      } else if (canVote(copy) && !hasCompletedPhase(copy) && !hasLaterRecord(copy)) {
        copy.sendSwap((phase == Phase.PROMISE ? createPromise(copy) : ownRecord).encodeValue());
      }
    }
  }

  private boolean isNeeded(Copy copy) {
    if (copy.limitReached || conflicted) {
      return false;
    }
    if (copy.location != CheckpointCopy.LEDGER) {
      return !isIdle();
    }
    return (takenOver && !copy.hasRecord())
        || (!isIdle() && (isLate(copies.get(0)) || isLate(copies.get(1))));
  }

  private boolean isLate(Copy copy) {
    return copy.limitReached
        || hasLaterRecord(copy)
        || (copy.awaitsAnswer && loop.getTimeNs() - copy.silentSinceNs >= RETRY_INTERVAL_NS);
  }

  /**
   * A payload of an earlier release may leave no room for the ballots. While the home copy is the
   * only one, its compare-and-set is a complete takeover, so the new payload can replace that one.
   */
  private CopyRecord createPromise(Copy copy) {
    CopyRecord stored = copy.stored;
    return isFirstTakeover() && copy.location == CheckpointCopy.HOME
        ? new CopyRecord(
            writerId, ownRecord.ballot(), 0, stored.writeNumber() + 1, ownRecord.payload())
        : new CopyRecord(
            writerId,
            ownRecord.ballot(),
            stored.ballot(),
            stored.writeNumber(),
            // Only a payload without a ballot, which another copy has superseded, can be too long.
            stored.payload().length > CopyRecord.MAX_PAYLOAD_BYTES
                ? new byte[0]
                : stored.payload());
  }

  private Copy getHome() {
    return copies.getFirst();
  }

  /** What is known of one copy. It has one swap in flight at a time. */
  private final class Copy {
    private final CheckpointCopy location;
    private final String name;
    private long version = SwapCheckpoint.READ_ONLY;
    private CopyRecord stored = CopyRecord.EMPTY;
    private boolean limitReached;
    private @Nullable SwapCheckpoint pendingSwap;
    private long sentAtNs;
    // Outlasts a swap that the other copies have made unnecessary.
    private boolean awaitsAnswer;
    private long silentSinceNs;

    Copy(CheckpointCopy location) {
      this.location = location;
      name = location.formatName(ReplicatedCheckpoint.this.name);
    }

    boolean isKnown() {
      return version != SwapCheckpoint.READ_ONLY;
    }

    boolean hasRecord() {
      return stored.promisedBallot() > 0;
    }

    void sendSwap(byte[] value) {
      if (!awaitsAnswer) {
        awaitsAnswer = true;
        silentSinceNs = loop.getTimeNs();
      }
      pendingSwap = new SwapCheckpoint(name, version, value);
      repeatSwap();
    }

    void repeatSwap() {
      if (pendingSwap != null) {
        sentAtNs = loop.getTimeNs();
        sender.accept(pendingSwap);
      }
    }

    /** An answer without a higher version or a refusal is that of an earlier swap's repeat. */
    void applyAnswer(Checkpoint current) {
      if (current.version() > version) {
        stored = CopyRecord.decodeValue(current.value());
        version = current.version();
      } else if (!current.limitReached()) {
        return;
      }
      limitReached = current.limitReached();
      pendingSwap = null;
      awaitsAnswer = false;
    }
  }
}
