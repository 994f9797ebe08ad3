package com.rivanne.cluster.ledger;

import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Asks a ledger replica for a {@link CredentialsResponse}.
 *
 * @param knownTerm the term of the leader that sent the caller its {@code knownChangeCount} changes
 * @param change the leader proposes it if it applies; the response does not wait for its effect
 * @param accessChange treated as {@code change} is
 */
public record CredentialsRequest(
    long requestId,
    long knownTerm,
    int knownChangeCount,
    @Nullable CredentialChange change,
    @Nullable ClientAccess accessChange)
    implements LedgerMessage {
  static final int TYPE = 10;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeVarLong(knownTerm);
    writer.writeVarInt(knownChangeCount);
    writer.writeBoolean(change != null);
    if (change != null) {
      change.writeTo(writer);
    }
    writer.writeBoolean(accessChange != null);
    if (accessChange != null) {
      accessChange.writeTo(writer);
    }
  }

  static CredentialsRequest readFields(ByteReader reader) {
    return new CredentialsRequest(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean() ? CredentialChange.readFrom(reader) : null,
        reader.readBoolean() ? ClientAccess.readFrom(reader) : null);
  }
}
