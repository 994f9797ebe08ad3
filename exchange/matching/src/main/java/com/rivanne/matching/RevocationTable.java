package com.rivanne.matching;

import com.rivanne.cluster.control.ShardCommand.RevokeTokens;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The revoked tokens that a shard's leaders announce to gateways, and the owners whose checkpoints
 * no valid credential has written since. Loop-owned.
 */
public final class RevocationTable {
  private final Set<Long> tokenIds = new LinkedHashSet<>();
  private final SequencedSet<String> revokedOwners = new LinkedHashSet<>();

  public List<Long> getTokenIds() {
    return List.copyOf(tokenIds);
  }

  void applyCommand(RevokeTokens command) {
    if (tokenIds.addAll(command.tokenIds())) {
      revokedOwners.add(command.checkpointOwner());
    }
  }

  /** Returns the live set, oldest first, from which the checkpoint table removes owners. */
  SequencedSet<String> getRevokedOwners() {
    return revokedOwners;
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    List<Long> capturedIds = getTokenIds();
    List<String> capturedOwners = List.copyOf(revokedOwners);
    return writer -> {
      ListCodec.writeList(writer, capturedIds, (id, target) -> target.writeLong(id));
      ListCodec.writeList(writer, capturedOwners, (owner, target) -> target.writeString(owner));
    };
  }

  void restoreState(ByteReader reader) {
    tokenIds.addAll(ListCodec.readList(reader, ByteReader::readLong));
    revokedOwners.addAll(ListCodec.readList(reader, ByteReader::readString));
  }
}
