package com.rivanne.replication;

import com.rivanne.codec.ByteReader;
import com.rivanne.storage.Directory;
import org.jspecify.annotations.Nullable;

/** Creates the state machines of one event loop. */
@FunctionalInterface
public interface StateMachineFactory {
  /**
   * Restores a state machine. Runs on a worker and may block. A {@code CorruptDataException} causes
   * a repair of the named file from a peer.
   *
   * @param retainedFiles holds exactly the files of the snapshot
   * @param state the output of {@link CapturedSnapshot#writeTo}, or null before the first snapshot
   */
  StateMachine restoreMachine(Replica replica, Directory retainedFiles, @Nullable ByteReader state);

  default GroupPolicy getGroupPolicy() {
    return GroupPolicy.DEFAULT;
  }

  /**
   * Shrinks the caches that this event loop's state machines share towards {@code maxBytes}, and
   * returns the heap that they take now. Called periodically.
   */
  default long limitSharedCaches(long maxBytes) {
    return 0;
  }

  /**
   * Disconnects a running {@code machine} from this event loop, on which it is called. If the
   * replica leads, all its proposals are applied.
   */
  default void detachMachine(StateMachine machine) {}

  /** Takes over a {@code machine} that the factory of another loop of this node has detached. */
  default void attachMachine(StateMachine machine) {}
}
