package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What a replica stores besides its log. There is no stored vote, because a replica never votes in
 * the term in which it starts.
 *
 * @param damaged whether storage was found empty or corrupt and the replica has not caught up since
 */
public record HardState(long term, boolean damaged) {
  /** The state of each replica of an explicitly created group. */
  public static final HardState NEW_GROUP = new HardState(0, false);

  /** The state of a replica that finds nothing in storage. */
  public static final HardState EMPTY_STORAGE = new HardState(0, true);

  public static HardState readFrom(ByteReader reader) {
    return new HardState(reader.readVarLong(), reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeBoolean(damaged);
  }
}
