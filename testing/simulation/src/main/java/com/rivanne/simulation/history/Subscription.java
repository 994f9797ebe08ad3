package com.rivanne.simulation.history;

import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.List;

/** What one reader selected, and what it received in order of arrival across all its sessions. */
public record Subscription(FirmSet firms, int topicMask, List<Report> reports, List<Net> nets) {
  public Subscription(FirmSet firms, int topicMask) {
    this(firms, topicMask, new ArrayList<>(), new ArrayList<>());
  }
}
