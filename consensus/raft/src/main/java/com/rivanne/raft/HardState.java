package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.List;

/**
 * What a replica stores besides its log. There is no stored vote, because a replica never votes in
 * the term in which it starts.
 *
 * @param damaged whether storage was found empty or corrupt and the replica has not caught up since
 */
public record HardState(long term, boolean damaged, Membership membership) {
  /** Returns the state of each replica of an explicitly created group. */
  public static HardState forNewGroup(List<Integer> voterIds) {
    return new HardState(0, false, createMembership(1, voterIds));
  }

  /** Returns the state of a replica that finds nothing in storage, and asks {@code nodeIds}. */
  public static HardState forEmptyStorage(List<Integer> nodeIds) {
    return new HardState(0, true, createMembership(0, nodeIds));
  }

  public static HardState readFrom(ByteReader reader) {
    return new HardState(reader.readVarLong(), reader.readBoolean(), Membership.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeBoolean(damaged);
    membership.writeTo(writer);
  }

  private static Membership createMembership(long version, List<Integer> voterIds) {
    return new Membership(0, version, voterIds, List.of(), new Placement(0, voterIds));
  }
}
