package com.rivanne.cluster.credential;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * Issues or revokes one token. It names the token and not only the client, so that a delayed
 * duplicate cannot affect a later credential of the same name.
 */
public record CredentialChange(Credential credential, boolean revokes) {
  public static CredentialChange readFrom(ByteReader reader) {
    return new CredentialChange(Credential.readFrom(reader), reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    credential.writeTo(writer);
    writer.writeBoolean(revokes);
  }

  public int computeEncodedBytes() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    return writer.toByteArray().length;
  }
}
