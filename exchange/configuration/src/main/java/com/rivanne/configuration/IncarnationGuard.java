package com.rivanne.configuration;

import com.rivanne.console.InputException;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps a replaced machine from starting as its own successor. Its {@code cluster.toml} can learn
 * the successor's incarnation from an operator's command, another node or a copy, so the node's
 * directory records the incarnation that it belongs to.
 */
public final class IncarnationGuard {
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
    if (FileStatus.exists(file)) {
      if (Files.readString(file).equals(formatIncarnation(addresses))) {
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

  private static String formatIncarnation(NodeAddresses addresses) {
    return "%016x\n".formatted(addresses.getUniqueIncarnation());
  }
}
