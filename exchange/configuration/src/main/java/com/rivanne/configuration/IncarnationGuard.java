package com.rivanne.configuration;

import com.rivanne.console.InputException;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replaced machine from starting as its own successor. Its {@code cluster.toml} can learn
 * the successor's incarnation from an operator's command, another node or a copy, so the node's
 * directory records the incarnation that it belongs to.
 */
public final class IncarnationGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(IncarnationGuard.class);
  // The second line repeats the first, which exposes damage. Releases before 0.5.0 wrote only one.
  private static final Pattern CONTENT = Pattern.compile("([0-9a-f]{16})\n(?:\\1\n)?");

  private IncarnationGuard() {}

  /**
   * Returns whether the node may start as the incarnation of {@code addresses}, which is then
   * recorded. Otherwise its peers must first confirm that they reach this process. Throws {@link
   * InputException} if the node has run here under another incarnation, unless this machine has the
   * successor's advertised address.
   */
  public static boolean checkIncarnation(
      ClusterDirectory directory, String nodeName, NodeAddresses addresses) throws IOException {
    Path file = directory.getIncarnationFile(nodeName);
    OptionalLong recorded = readIncarnation(file);
    if (recorded.isPresent()) {
      if (recorded.getAsLong() == addresses.getUniqueIncarnation()) {
        return true;
      }
      if (!addresses.isAdvertisedLocally()) {
        throw new InputException(
            "%s has been replaced by incarnation %d at %s, which is not an address of this machine; if this machine is the successor, delete %s"
                .formatted(
                    nodeName, addresses.incarnation(), addresses.nodePort().advertised(), file));
      }
    }
    if (needsPeerCheck(addresses)) {
      return false;
    }
    recordIncarnation(directory, nodeName, addresses);
    return true;
  }

  /** Returns whether the node is a successor whose peers could reach another process instead. */
  public static boolean needsPeerCheck(NodeAddresses addresses) {
    return addresses.incarnation() > 0 && !addresses.bindsAdvertisedAddress();
  }

  /** Durably records that the node in {@code directory} is the incarnation of {@code addresses}. */
  public static void recordIncarnation(
      ClusterDirectory directory, String nodeName, NodeAddresses addresses) throws IOException {
    DurableFiles.createDirectories(directory.getNodeDirectory(nodeName));
    DurableFiles.writeFile(directory.getIncarnationFile(nodeName), formatIncarnation(addresses));
  }

  /** A damaged file counts as missing, so the node's peers confirm the incarnation where needed. */
  private static OptionalLong readIncarnation(Path file) throws IOException {
    if (!FileStatus.exists(file)) {
      return OptionalLong.empty();
    }
    Matcher content = CONTENT.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    if (!content.matches()) {
      LOGGER.warn("Ignoring {}, which is damaged", file);
      return OptionalLong.empty();
    }
    return OptionalLong.of(HexFormat.fromHexDigitsToLong(content.group(1)));
  }

  private static String formatIncarnation(NodeAddresses addresses) {
    return "%016x\n".formatted(addresses.getUniqueIncarnation()).repeat(2);
  }
}
