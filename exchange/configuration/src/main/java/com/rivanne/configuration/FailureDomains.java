package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TomlTable;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The rule that no failure domain holds two replicas of one group. */
public final class FailureDomains {
  private FailureDomains() {}

  /** Returns {@code text} in lower case, so that two spellings never count as two zones. */
  public static String parseZone(String text) {
    if (!text.matches("[\\p{L}\\p{N} _./-]{1,128}")) {
      throw new InputException(
          "'" + text + "' must be 1 to 128 letters, digits, spaces, '.', '_', '-' or '/'");
    }
    return text.strip().toLowerCase(Locale.ROOT);
  }

  static void checkPlacement(TomlTable root, Deployment deployment) {
    for (int shard = 0; shard < deployment.config().getShardCount(); shard++) {
      checkGroup(root, deployment, shard);
    }
    checkGroup(root, deployment, ClusterConfig.LEDGER_GROUP_ID);
  }

  private static void checkGroup(TomlTable root, Deployment deployment, int groupId) {
    Map<String, String> nodeNameByDomain = new HashMap<>();
    for (int nodeId : deployment.config().getReplicaNodeIds(groupId)) {
      NodeConfig node = deployment.config().getNode(nodeId);
      String domain = deployment.getFailureDomain(node);
      String otherName = nodeNameByDomain.put(domain, node.name());
      if (otherName != null) {
        throw root.createError(
            "%s has two replicas in zone '%s': %s and %s"
                .formatted(GroupNames.getDisplayName(groupId), domain, otherName, node.name()));
      }
    }
  }
}
