package com.rivanne.server;

import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.InputException;
import com.rivanne.transport.netty.NettyHost;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node's certificate, which follows {@code NODE.crt}. Thread-safe. */
final class NodeCertificate {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCertificate.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final CertificateFiles files;
  private final String nodeName;
  private final NettyHost host;
  private String lastProblem = "";

  NodeCertificate(CertificateFiles files, String nodeName, NettyHost host) {
    this.files = files;
    this.nodeName = nodeName;
    this.host = host;
  }

  /**
   * A node whose certificate has expired accepts no connection, so it gets the new one as a file.
   */
  void startWatchingFile() {
    Thread.ofPlatform()
        .daemon()
        .name("certificate-file")
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                reloadFile();
              }
            });
  }

  /**
   * Stores {@code encoding}, which must certify the current key, and uses it for new connections.
   */
  synchronized void installCertificate(byte[] encoding) throws IOException {
    NodeCredential current = host.getCredential();
    var renewed =
        new NodeCredential(
            current.authority(),
            CertificateFiles.parseCertificate(encoding, "the request"),
            current.privateKey());
    checkCredential(renewed);
    files.writeCertificate(nodeName, encoding);
    useCredential(renewed);
  }

  private synchronized void reloadFile() {
    try {
      if (!files.readCertificate(nodeName).equals(host.getCredential().certificate())) {
        NodeCredential stored = files.readCredential(nodeName);
        checkCredential(stored);
        useCredential(stored);
      }
      lastProblem = "";
    } catch (IOException | InputException exception) {
      String problem = String.valueOf(exception.getMessage());
      if (!problem.equals(lastProblem)) {
        LOGGER.warn("Keeping the previous certificate: {}", problem);
      }
      lastProblem = problem;
    }
  }

  /** Refuses what would cut this node off from its peers. */
  private void checkCredential(NodeCredential candidate) {
    NodeCredential current = host.getCredential();
    X509Certificate certificate = candidate.certificate();
    try {
      certificate.checkValidity();
      certificate.verify(current.authority().getPublicKey());
      if (!certificate
              .getSubjectX500Principal()
              .equals(current.certificate().getSubjectX500Principal())
          || !hasMatchingKey(candidate)) {
        throw new CertificateException(
            "it certifies another name or key: expected "
                + current.certificate().getSubjectX500Principal()
                + ", found "
                + certificate.getSubjectX500Principal());
      }
    } catch (GeneralSecurityException exception) {
      throw new InputException(
          "the new certificate of " + nodeName + " is invalid: " + exception.getMessage(),
          exception);
    }
  }

  private static boolean hasMatchingKey(NodeCredential credential) throws GeneralSecurityException {
    Signature algorithm = Signature.getInstance(CertificateFiles.SIGNATURE_ALGORITHM);
    algorithm.initSign(credential.privateKey());
    byte[] signature = algorithm.sign();
    algorithm.initVerify(credential.certificate());
    return algorithm.verify(signature);
  }

  private void useCredential(NodeCredential credential) {
    host.replaceCredential(credential);
    LOGGER.info(
        "Using a certificate that expires at {}",
        credential.certificate().getNotAfter().toInstant());
  }
}
