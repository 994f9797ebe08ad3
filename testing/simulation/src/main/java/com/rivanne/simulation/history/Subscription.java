package com.rivanne.simulation.history;

import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.List;

/**
 * What one reader selected, and what it received in order of arrival across all its sessions.
 *
 * @param busts each has the report sequence of its fill as the remaining quantity
 */
public record Subscription(
    FirmSet firms, int topicMask, List<Report> reports, List<Report> busts, List<Net> nets) {
  public Subscription(FirmSet firms, int topicMask) {
    this(firms, topicMask, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }
}
