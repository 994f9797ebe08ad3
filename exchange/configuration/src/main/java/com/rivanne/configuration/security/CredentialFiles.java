package com.rivanne.configuration.security;

import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.Listener;
import com.rivanne.console.input.TextFiles;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.stream.Collectors;

/** Writes the files that clients get: a token, the gateways and the authority's certificate. */
public record CredentialFiles(ClusterDirectory directory, Deployment deployment) {
  private static final int TOKEN_BYTES = 32;

  public static String generateToken() {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** Writes the file of the client {@code name}, and returns its path. */
  public Path writeFile(String name, String token) throws IOException {
    Path file = directory.getClientCredentialFile(name);
    DurableFiles.writePrivateFile(file, formatFile(token));
    return file;
  }

  /** Writes the current gateway addresses into every client's file in the directory. */
  public void refreshAllFiles() throws IOException {
    try (var files = Files.newDirectoryStream(directory.getCredentialDirectory(), "*.properties")) {
      for (Path file : files) {
        refreshFile(file);
      }
    }
  }

  void refreshFile(Path file) throws IOException {
    if (FileStatus.exists(file)) {
      String content = formatFile(ClientCredential.load(file).token());
      if (!content.equals(TextFiles.readText(file))) {
        DurableFiles.writePrivateFile(file, content);
      }
    }
  }

  private String formatFile(String token) throws IOException {
    String gateways =
        deployment.getGatewayAddresses().stream()
            .map(Address::toString)
            .collect(Collectors.joining(","));
    byte[] authority;
    try {
      CertificateFiles certificates = new CertificateFiles(directory);
      authority = certificates.readCertificate(ClusterDirectory.AUTHORITY_NAME).getEncoded();
    } catch (CertificateEncodingException exception) {
      throw new IOException("cannot encode the authority's certificate", exception);
    }
    return """
        # A Rivanne client credential. The token is a secret.
        version=1
        gateways=%s
        fix_gateways=%s
        ca_certificate=%s
        token=%s
        """
        .formatted(
            gateways,
            deployment.formatAddresses(Listener.FIX),
            Base64.getEncoder().encodeToString(authority),
            token);
  }
}
