package com.rivanne.deployment;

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
   * Records the incarnation of {@code addresses}. Throws {@link InputException} if the node has run
   * here under another one, unless this machine has the successor's advertised address.
   */
  public static void checkIncarnation(
      ClusterDirectory directory, String nodeName, NodeAddresses addresses) throws IOException {
    Path file = directory.getIncarnationFile(nodeName);
    String expected = formatIncarnation(addresses);
    if (FileStatus.exists(file)) {
      if (Files.readString(file).equals(expected)) {
        return;
      }
      if (!addresses.isAdvertisedLocally()) {
        throw new InputException(
            "%s has been replaced by incarnation %d at %s, which is not an address of this machine; if this machine is the successor, delete %s"
                .formatted(
                    nodeName, addresses.incarnation(), addresses.nodePort().advertised(), file));
      }
    }
    DurableFiles.createDirectories(directory.getNodeDirectory(nodeName));
    DurableFiles.writeFile(file, expected);
  }

  private static String formatIncarnation(NodeAddresses addresses) {
    return "%016x\n".formatted(addresses.getUniqueIncarnation());
  }
}
