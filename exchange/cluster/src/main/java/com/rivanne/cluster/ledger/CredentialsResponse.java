package com.rivanne.cluster.ledger;

import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * The ledger's credential changes from {@code firstIndex} on, and its {@link ClientAccess}.
 *
 * @param confirmed whether the leader of {@code term} read them linearizably; otherwise there are
 *     none
 * @param firstIndex the caller's change count, or 0 if it must replace its copy
 */
public record CredentialsResponse(
    long requestId,
    boolean confirmed,
    long term,
    int firstIndex,
    List<CredentialChange> changes,
    ClientAccess access)
    implements LedgerMessage {
  static final int TYPE = 11;

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarLong(requestId);
    writer.writeBoolean(confirmed);
    writer.writeVarLong(term);
    writer.writeVarInt(firstIndex);
    ListCodec.writeList(writer, changes, CredentialChange::writeTo);
    access.writeTo(writer);
  }

  static CredentialsResponse readFields(ByteReader reader) {
    return new CredentialsResponse(
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarInt(),
        ListCodec.readList(reader, CredentialChange::readFrom),
        ClientAccess.readFrom(reader));
  }
}
