package com.rivanne.replication;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.RetainedFile;
import java.util.List;

/** A copy of a state machine's live state that no longer depends on its event loop. */
@FunctionalInterface
public interface CapturedSnapshot {
  /**
   * Encodes the state and syncs the files that it refers to. Runs on {@link Replica#getWriter}, so
   * every write submitted there before the capture has finished.
   */
  Files writeTo(ByteWriter state);

  /**
   * The files of a snapshot.
   *
   * @param retained append-only files whose bytes are a pure function of the committed log, so that
   *     two replicas' files of one name are prefixes of one another; each is listed with all bytes
   *     written to it so far
   * @param obsolete files that are no longer read, to delete once the snapshot is durable
   */
  record Files(List<RetainedFile> retained, List<String> obsolete) {}
}
