package com.rivanne.gateway;

import com.rivanne.protocol.FirmSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the credential of a token. Immutable. */
final class Authenticator {
  private final Map<String, Credential> credentialsByHash = new HashMap<>();

  Authenticator(List<Credential> credentials, int firmCount) {
    FirmSet existingFirms = FirmSet.ofRange(1, firmCount);
    for (Credential credential : credentials) {
      if (!existingFirms.containsAll(credential.firms())) {
        throw new IllegalArgumentException(
            "credential '" + credential.name() + "' names a firm outside 1.." + firmCount);
      }
      Credential other = credentialsByHash.put(credential.tokenSha256(), credential);
      if (other != null) {
        throw new IllegalArgumentException(
            "credentials '" + other.name() + "' and '" + credential.name() + "' share a token");
      }
    }
  }

  /** Compares hashes only, so the time taken reveals nothing about a valid token. */
  @Nullable Credential findCredential(String token) {
    return credentialsByHash.get(Credential.hashText(token));
  }
}
