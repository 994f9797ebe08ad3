package com.rivanne.cli.security;

import com.rivanne.cli.InputException;
import com.rivanne.cli.config.Address;
import com.rivanne.cli.config.ClusterDirectory;
import com.rivanne.cli.config.Deployment;
import com.rivanne.cli.config.DurableFiles;
import com.rivanne.cli.config.TomlTable;
import com.rivanne.client.ClientCredential;
import com.rivanne.gateway.Credential;
import com.rivanne.protocol.FirmSet;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The clients that may log on. Gateways read {@code clients.toml}, which holds only hashes; each
 * token is in that client's own credential file.
 */
public final class ClientRegistry {
  private static final int VERSION = 1;
  private static final int TOKEN_BYTES = 32;
  private static final String ALL_FIRMS = "all";
  private static final Pattern FIRM_RANGE = Pattern.compile("(\\d{1,9})(?:\\s*-\\s*(\\d{1,9}))?");

  private final ClusterDirectory directory;
  private final Deployment deployment;
  private final Path registryFile;

  public ClientRegistry(ClusterDirectory directory, Deployment deployment) {
    this.directory = directory;
    this.deployment = deployment;
    registryFile = directory.getCredentialDirectory().resolve("clients.toml");
  }

  public List<Credential> readCredentials() throws IOException {
    TomlTable root = TomlTable.readFile(registryFile, VERSION);
    root.allowKeys("version", "clients");
    return root.hasKey("clients")
        ? root.getTables("clients").stream().map(this::readCredential).toList()
        : List.of();
  }

  /** Issues the operator's credential for a new cluster, or updates its list of gateways. */
  public void refreshOperatorCredential() throws IOException {
    Path file = directory.getOperatorCredentialFile();
    if (Files.notExists(registryFile)) {
      String header = "# Gateways read this file when they start.\nversion = " + VERSION + "\n";
      appendCredential(header, NodeCredential.OPERATOR_NAME, ALL_FIRMS);
    } else if (Files.exists(file)) {
      String content = formatCredentialFile(ClientCredential.load(file).token());
      if (!content.equals(Files.readString(file))) {
        DurableFiles.writePrivateFile(file, content);
      }
    }
  }

  /** Registers a client for {@code firms}, such as {@code 1-10,42}, and returns its new file. */
  public Path issueCredential(String name, String firms) throws IOException {
    if (readCredentials().stream().anyMatch(credential -> credential.name().equals(name))) {
      throw new InputException("client '" + name + "' is already in " + registryFile);
    }
    return appendCredential(
        Files.readString(registryFile), ClusterDirectory.checkName(name), firms);
  }

  private Path appendCredential(String registry, String name, String firms) throws IOException {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    String token = HexFormat.of().formatHex(secret);
    Credential credential = Credential.forToken(name, token, parseFirms(firms));
    Path file = directory.getClientCredentialFile(name);
    DurableFiles.writePrivateFile(file, formatCredentialFile(token));
    String entry =
        """

        [[clients]]
        name = "%s"
        firms = "%s"
        token_sha256 = "%s"
        """
            .formatted(
                name,
                firms.equalsIgnoreCase(ALL_FIRMS) ? ALL_FIRMS : credential.firms(),
                credential.tokenSha256());
    DurableFiles.writePrivateFile(registryFile, registry + entry);
    return file;
  }

  private Credential readCredential(TomlTable client) {
    client.allowKeys("name", "firms", "token_sha256");
    String name = client.getString("name");
    FirmSet firms = client.parseString("firms", this::parseFirms);
    return client.parseString("token_sha256", hash -> new Credential(name, hash, firms));
  }

  private FirmSet parseFirms(String text) {
    int firmCount = deployment.config().firmCount();
    if (text.equalsIgnoreCase(ALL_FIRMS)) {
      return FirmSet.ofRange(1, firmCount);
    }
    FirmSet firms = FirmSet.EMPTY;
    for (String range : text.split(",", -1)) {
      Matcher matcher = FIRM_RANGE.matcher(range.strip());
      if (!matcher.matches()) {
        throw new InputException("'" + range + "' is not a firm or a range such as 1-10");
      }
      int firstFirm = Integer.parseInt(matcher.group(1));
      int lastFirm = matcher.group(2) == null ? firstFirm : Integer.parseInt(matcher.group(2));
      if (firstFirm < 1 || lastFirm < firstFirm || lastFirm > firmCount) {
        throw new InputException("'" + range + "' is not an ascending range in 1-" + firmCount);
      }
      firms = firms.union(FirmSet.ofRange(firstFirm, lastFirm));
    }
    return firms;
  }

  private String formatCredentialFile(String token) throws IOException {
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
        ca_certificate=%s
        token=%s
        """
        .formatted(gateways, Base64.getEncoder().encodeToString(authority), token);
  }
}
