package com.rivanne.deployment.security;

import static com.rivanne.configuration.ClusterDirectory.AUTHORITY_NAME;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Creates a cluster's own certificate authority, and the P-256 certificates that it signs. */
public final class CertificateAuthority {
  public static final Duration VALIDITY = Duration.ofDays(3650);

  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;

  private final CertificateFiles files;
  private final SecureRandom random = new SecureRandom();

  private CertificateAuthority(CertificateFiles files) {
    this.files = files;
  }

  /** Issues the certificates that are missing, unless the authority's key is kept elsewhere. */
  public static void issueMissingCertificates(ClusterDirectory directory, Deployment deployment)
      throws IOException {
    CertificateFiles files = new CertificateFiles(directory);
    CertificateAuthority authority = new CertificateAuthority(files);
    try {
      if (!files.hasCertificate(AUTHORITY_NAME)) {
        authority.createRoot("Rivanne cluster " + deployment.config().clusterId());
      }
      if (files.hasKey(AUTHORITY_NAME)) {
        authority.issueIfMissing(NodeCredential.OPERATOR_NAME, List.of());
        for (NodeConfig node : deployment.config().nodes()) {
          authority.issueIfMissing(node.name(), listServerNames(node, deployment));
        }
      }
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IOException("cannot issue certificates: " + exception.getMessage(), exception);
    }
  }

  /**
   * Signs the certificate of {@code name} again. The key stays, so one file changes atomically and
   * no private key leaves its machine.
   */
  public static void renewCertificate(
      ClusterDirectory directory, Deployment deployment, String name, Duration validity)
      throws IOException {
    CertificateFiles files = new CertificateFiles(directory);
    PublicKey key = files.readCertificate(name).getPublicKey();
    files.writeCertificate(name, signKey(directory, deployment, name, key, validity));
  }

  /** Returns the encoding of a new certificate of {@code name} for {@code key}. Writes no file. */
  public static byte[] signKey(
      ClusterDirectory directory,
      Deployment deployment,
      String name,
      PublicKey key,
      Duration validity)
      throws IOException {
    List<String> serverNames =
        name.equals(NodeCredential.OPERATOR_NAME)
            ? List.of()
            : listServerNames(deployment.getNode(name), deployment);
    try {
      return new CertificateAuthority(new CertificateFiles(directory))
          .certifyKey(name, serverNames, key, validity);
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IOException("cannot renew " + name + ": " + exception.getMessage(), exception);
    }
  }

  private void createRoot(String commonName)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder certificate =
        startCertificate(
                new X500Principal("CN=" + commonName), commonName, keys.getPublic(), VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    files.writeKeyAndCertificate(
        AUTHORITY_NAME, keys.getPrivate(), signCertificate(certificate, keys.getPrivate()));
  }

  private void issueIfMissing(String name, List<String> serverNames)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    if (files.hasCertificate(name)) {
      return;
    }
    KeyPair keys = generateKeys();
    files.writeKeyAndCertificate(
        name, keys.getPrivate(), certifyKey(name, serverNames, keys.getPublic(), VALIDITY));
  }

  /** Clients refuse a certificate without {@code serverNames}; node ports accept it. */
  private byte[] certifyKey(String name, List<String> serverNames, PublicKey key, Duration validity)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    X509Certificate root = files.readCertificate(AUTHORITY_NAME);
    X509v3CertificateBuilder certificate =
        startCertificate(root.getSubjectX500Principal(), name, key, validity)
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(root.getPublicKey()));
    List<KeyPurposeId> purposes = new ArrayList<>(List.of(KeyPurposeId.id_kp_clientAuth));
    if (!serverNames.isEmpty()) {
      purposes.add(KeyPurposeId.id_kp_serverAuth);
      GeneralName[] names =
          serverNames.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
      certificate.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    certificate.addExtension(
        Extension.extendedKeyUsage,
        false,
        new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)));
    return signCertificate(certificate, files.readKey(AUTHORITY_NAME));
  }

  private X509v3CertificateBuilder startCertificate(
      X500Principal issuer, String commonName, PublicKey key, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, random),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            new X500Principal("CN=" + commonName),
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  /** Only a gateway has any. They include its hosts, for TLS libraries that verify host names. */
  private static List<String> listServerNames(NodeConfig node, Deployment deployment) {
    if (node.role() != Role.GATEWAY) {
      return List.of();
    }
    Stream<String> hosts =
        deployment.getAddresses(node).listPorts().stream()
            .map(port -> port.advertised().host().replaceAll("[\\[\\]]", ""))
            .flatMap(
                host -> host.equals("127.0.0.1") ? Stream.of(host, "localhost") : Stream.of(host));
    return Stream.concat(Stream.of(node.name()), hosts).distinct().toList();
  }

  private static GeneralName toGeneralName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(CertificateFiles.KEY_ALGORITHM);
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static byte[] signCertificate(X509v3CertificateBuilder certificate, PrivateKey key)
      throws IOException, OperatorCreationException {
    return certificate
        .build(new JcaContentSignerBuilder(CertificateFiles.SIGNATURE_ALGORITHM).build(key))
        .getEncoded();
  }
}
