package com.rivanne.configuration.security;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TextFiles;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NodeCredential;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;

/** The PEM files {@code NAME.crt} and {@code NAME.key} in a cluster's credential directory. */
public final class CertificateFiles {
  public static final String KEY_ALGORITHM = "EC";
  public static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  private static final int PEM_LINE_LENGTH = 64;

  private final Path directory;

  public CertificateFiles(ClusterDirectory cluster) {
    directory = cluster.getCredentialDirectory();
  }

  public NodeCredential readCredential(String name) throws IOException {
    return new NodeCredential(
        readCertificate(ClusterDirectory.AUTHORITY_NAME), readCertificate(name), readKey(name));
  }

  /**
   * Throws unless the authority has signed the certificate of {@code name}, and the key matches it.
   */
  public void verifyCredential(String name) throws IOException {
    X509Certificate certificate = readCertificate(name);
    try {
      certificate.verify(readCertificate(ClusterDirectory.AUTHORITY_NAME).getPublicKey());
      var signature = Signature.getInstance(SIGNATURE_ALGORITHM);
      signature.initSign(readKey(name));
      byte[] signatureBytes = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signatureBytes)) {
        throw new InputException(getKeyFile(name) + " is not the key of " + name + ".crt");
      }
    } catch (GeneralSecurityException exception) {
      throw new InputException(getCertificateFile(name) + " is not signed by ca.crt", exception);
    }
  }

  /** Throws if the certificate of {@code name} has expired, since every node then refuses it. */
  public void checkUnexpired(String name) throws IOException {
    Instant expiryTime = readCertificate(name).getNotAfter().toInstant();
    if (expiryTime.isBefore(Instant.now())) {
      throw new CommandException(
          "%s expired at %s; run 'rivanne renew %s' in the directory that has credentials/ca.key, and copy the file here"
              .formatted(getCertificateFile(name), expiryTime, name));
    }
  }

  public boolean hasCertificate(String name) {
    return FileStatus.exists(getCertificateFile(name));
  }

  public boolean hasKey(String name) {
    return FileStatus.exists(getKeyFile(name));
  }

  public X509Certificate readCertificate(String name) throws IOException {
    Path file = getCertificateFile(name);
    return parseCertificate(Files.readAllBytes(file), file.toString());
  }

  /** Parses PEM or DER. An error names {@code source}. */
  public static X509Certificate parseCertificate(byte[] encoding, String source) {
    try {
      var input = new ByteArrayInputStream(encoding);
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (GeneralSecurityException exception) {
      throw new InputException(source + " is not an X.509 certificate", exception);
    }
  }

  public PrivateKey readKey(String name) throws IOException {
    Path file = getKeyFile(name);
    String base64 = TextFiles.readText(file).replaceAll("-----[A-Z ]+-----", "");
    try {
      return KeyFactory.getInstance(KEY_ALGORITHM)
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    } catch (GeneralSecurityException | IllegalArgumentException exception) {
      throw new InputException(file + " is not a PKCS #8 elliptic-curve key", exception);
    }
  }

  /** Writes the key first, so that a certificate never exists without it. */
  public void writeKeyAndCertificate(String name, PrivateKey key, byte[] certificate)
      throws IOException {
    DurableFiles.writePrivateFile(getKeyFile(name), encodePem("PRIVATE KEY", key.getEncoded()));
    writeCertificate(name, certificate);
  }

  /** A node and the operator can write the same file at once. */
  public void writeCertificate(String name, byte[] certificate) throws IOException {
    try (var _ = DurableFiles.lockDirectory(directory)) {
      DurableFiles.writePrivateFile(
          getCertificateFile(name), encodePem("CERTIFICATE", certificate));
    }
  }

  public Path getCertificateFile(String name) {
    return directory.resolve(name + ".crt");
  }

  private Path getKeyFile(String name) {
    return directory.resolve(name + ".key");
  }

  private static String encodePem(String label, byte[] der) {
    String body = Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
