package com.rivanne.gateway.feed;

import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.Subscription;
import java.util.OptionalLong;

/** One subscription's position in the settled nets. Loop-owned. */
final class NetsCursor {
  private final Subscription subscription;
  private final long filterVersion;
  private final boolean getsProgress;
  private NetsPosition position;
  // The last epoch that the client was told is settled.
  private long announcedEpoch;
  private long lastRowEpoch;
  private boolean receivingPage;

  NetsCursor(Subscription subscription, long settledEpoch, long filterVersion) {
    this.subscription = subscription;
    this.filterVersion = filterVersion;
    getsProgress = subscription.hasReports();
    position = NetsPosition.atStartOf(Math.min(settledEpoch, Long.MAX_VALUE - 1) + 1);
    announcedEpoch = settledEpoch;
  }

  Subscription getSubscription() {
    return subscription;
  }

  /** Returns the first version of the head poll's firms that covers this cursor. */
  long getFilterVersion() {
    return filterVersion;
  }

  /** Returns the position before which everything selected was sent. */
  NetsPosition getPosition() {
    return position;
  }

  /** Starts a page that holds all of this subscription's rows in [{@code from}, {@code next}). */
  void beginPage(NetsPosition from, NetsPosition next) {
    receivingPage = position.compareTo(from) >= 0 && position.compareTo(next) < 0;
  }

  /**
   * Offers the rows of the firm at whose start {@code rows} stands, which are sent all or not at
   * all. Returns the number that it has sent.
   */
  int offerFirm(long epoch, NetsReader rows, boolean metered) {
    int firm = rows.getFirm();
    if (!receivingPage
        || epoch < position.epoch()
        || (epoch == position.epoch() && firm < position.firm())) {
      return 0;
    }
    Session session = subscription.getSession();
    if (session.checkNetsCongestion() || (metered && !session.chargeReports(0))) {
      position = new NetsPosition(epoch, firm);
      receivingPage = false;
      return 0;
    }
    announceEpoch(epoch - 1);
    lastRowEpoch = epoch;
    int rowCount = session.sendNets(epoch, rows);
    if (metered) {
      session.chargeReports(rowCount);
    }
    return rowCount;
  }

  /**
   * Ends the page. A client that awaits the settlement of a row or a fill is told at once, and any
   * other once in {@code idleIntervalEpochs}. If that exceeds 1, a client that gets progress
   * messages is told with those instead, which saves a write.
   */
  void endPage(NetsPosition next, int idleIntervalEpochs) {
    if (!receivingPage) {
      return;
    }
    receivingPage = false;
    position = next;
    long settledEpoch = next.epoch() - 1;
    boolean awaited =
        Math.max(lastRowEpoch, subscription.getSession().getHighestReportEpoch()) > announcedEpoch;
    boolean idleNoticeDue =
        settledEpoch - announcedEpoch >= idleIntervalEpochs
            && (idleIntervalEpochs == 1 || !getsProgress);
    if (awaited || idleNoticeDue) {
      announceEpoch(settledEpoch);
    }
  }

  /** Announces and returns the epoch before the position, unless that is within an epoch. */
  OptionalLong announceCompleteEpoch() {
    if (!position.equals(NetsPosition.atStartOf(position.epoch()))) {
      return OptionalLong.empty();
    }
    announceEpoch(position.epoch() - 1);
    return OptionalLong.of(position.epoch() - 1);
  }

  private void announceEpoch(long settledEpoch) {
    if (settledEpoch > announcedEpoch) {
      announcedEpoch = settledEpoch;
      subscription.getSession().sendEpochSettled(settledEpoch);
    }
  }
}
