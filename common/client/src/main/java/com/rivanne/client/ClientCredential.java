package com.rivanne.client;

import com.rivanne.transport.Endpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Properties;

/**
 * Everything that a client needs to reach a cluster.
 *
 * @param authority the certificate authority that signs the gateways' certificates
 * @param token the secret that determines which firms the client may act for
 */
public record ClientCredential(
    List<Endpoint.ClientPort> gateways, X509Certificate authority, String token) {
  private static final String FILE_VERSION = "1";
  private static final int MAX_PORT = 65_535;

  public ClientCredential {
    gateways = List.copyOf(gateways);
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("gateways is empty");
    }
    if (!token.matches("\\p{Graph}{1,254}")) {
      throw new IllegalArgumentException(
          "token is not 1 to 254 visible ASCII characters; its length is " + token.length());
    }
  }

  /** Reads a credential file, such as a cluster's {@code credentials/operator.properties}. */
  public static ClientCredential load(Path file) throws IOException {
    try (Reader reader = Files.newBufferedReader(file)) {
      Properties properties = new Properties();
      properties.load(reader);
      String version = getProperty(properties, "version");
      if (!version.equals(FILE_VERSION)) {
        throw new IllegalArgumentException(
            "expected version " + FILE_VERSION + ", found " + version);
      }
      return new ClientCredential(
          Arrays.stream(getProperty(properties, "gateways").split(","))
              .map(address -> parseAddress(address.strip()))
              .toList(),
          parseCertificate(getProperty(properties, "ca_certificate")),
          getProperty(properties, "token"));
    } catch (CharacterCodingException e) {
      throw new IOException("invalid credential file " + file + ": it is not UTF-8 text", e);
    } catch (IllegalArgumentException | CertificateException e) {
      throw new IOException("invalid credential file " + file + ": " + e.getMessage(), e);
    }
  }

  /** Omits the token, which is a secret. */
  @Override
  public String toString() {
    return "ClientCredential[gateways=" + gateways + "]";
  }

  private static String getProperty(Properties properties, String key) {
    String value = properties.getProperty(key, "").strip();
    if (value.isEmpty()) {
      throw new IllegalArgumentException("property '" + key + "' is missing");
    }
    return value;
  }

  private static Endpoint.ClientPort parseAddress(String address) {
    int colonIndex = address.lastIndexOf(':');
    int port =
        address.matches(".+:\\d{1,5}") ? Integer.parseInt(address.substring(colonIndex + 1)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("gateway '" + address + "' is not host:port");
    }
    return new Endpoint.ClientPort(address.substring(0, colonIndex), port);
  }

  private static X509Certificate parseCertificate(String base64) throws CertificateException {
    var input = new ByteArrayInputStream(Base64.getDecoder().decode(base64));
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
  }
}
