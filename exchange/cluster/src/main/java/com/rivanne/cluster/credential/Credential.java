package com.rivanne.cluster.credential;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.Sha256;
import com.rivanne.protocol.FirmSet;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The right to act for and read the data of {@code firms}. A gateway never stores the token itself.
 * Tokens are random, so the hash needs no salt or key stretching.
 *
 * @param tokenSha256 the SHA-256 of the token's UTF-8 bytes, as 64 lower-case hexadecimal digits
 * @param readOnly whether the credential may only query and subscribe
 */
public record Credential(String name, String tokenSha256, FirmSet firms, boolean readOnly) {
  private static final int HASH_BYTES = 32;

  private static final Pattern HASH_SYNTAX = Pattern.compile("[0-9a-f]{64}");

  public Credential {
    checkHash(tokenSha256);
  }

  /** Returns {@code tokenSha256}, or throws {@link IllegalArgumentException} if it is malformed. */
  public static String checkHash(String tokenSha256) {
    if (!HASH_SYNTAX.matcher(tokenSha256).matches()) {
      throw new IllegalArgumentException("tokenSha256 is not 64 lower-case hexadecimal digits");
    }
    return tokenSha256;
  }

  public static Credential forToken(String name, String token, FirmSet firms) {
    return new Credential(name, hashText(token), firms, false);
  }

  static Credential readFrom(ByteReader reader) {
    return new Credential(
        reader.readString(),
        HexFormat.of().formatHex(reader.readBytes(HASH_BYTES)),
        FirmSet.readFrom(reader),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(name);
    writer.writeBytes(HexFormat.of().parseHex(tokenSha256));
    firms.writeTo(writer);
    writer.writeBoolean(readOnly);
  }

  /** Returns the SHA-256 of {@code text} in hexadecimal. */
  public static String hashText(String text) {
    return HexFormat.of()
        .formatHex(Sha256.createDigest().digest(text.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the prefix of the hash by which shards know a revoked token. */
  public long getTokenId() {
    return HexFormat.fromHexDigitsToLong(tokenSha256, 0, 2 * Long.BYTES);
  }

  /**
   * Maps a client's stream ID to the one that shards see. The result is equal on every gateway, and
   * no client can choose an ID that advances another credential's stream.
   */
  public long deriveStreamId(long clientStreamId) {
    return HexFormat.fromHexDigitsToLong(hashText(tokenSha256 + clientStreamId), 0, 2 * Long.BYTES);
  }
}
