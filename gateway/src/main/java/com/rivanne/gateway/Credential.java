package com.rivanne.gateway;

import com.rivanne.protocol.FirmSet;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The right to act for and read the data of {@code firms}. A gateway never stores the token itself.
 * Tokens are random, so the hash needs no salt or key stretching.
 *
 * @param tokenSha256 the SHA-256 of the token's UTF-8 bytes, as 64 lower-case hexadecimal digits
 */
public record Credential(String name, String tokenSha256, FirmSet firms) {
  public Credential {
    if (!tokenSha256.matches("[0-9a-f]{64}")) {
      throw new IllegalArgumentException(
          "tokenSha256 of credential '" + name + "' is not 64 lower-case hexadecimal digits");
    }
  }

  public static Credential forToken(String name, String token, FirmSet firms) {
    return new Credential(name, hashText(token), firms);
  }

  static String hashText(String text) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      return HexFormat.of().formatHex(digest.digest(text.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform must provide SHA-256", e);
    }
  }

  /**
   * Maps a client's stream ID to the one that shards see. The result is equal on every gateway, and
   * no client can choose an ID that advances another credential's stream.
   */
  long deriveStreamId(long clientStreamId) {
    return HexFormat.fromHexDigitsToLong(hashText(tokenSha256 + clientStreamId), 0, 2 * Long.BYTES);
  }
}
