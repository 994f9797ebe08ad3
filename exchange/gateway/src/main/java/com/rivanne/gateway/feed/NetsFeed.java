package com.rivanne.gateway.feed;

import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.ledger.LedgerPoller;
import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionDrain;
import com.rivanne.gateway.session.Subscription;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.transport.DeferredTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers settled nets to a loop's subscriptions, in epoch order and without gap or repeat. One
 * long poll follows the head of the ledger for all subscribed firms. A second one serves the
 * cursors that are behind the head, so that they delay no other cursor. Loop-owned.
 *
 * <p>A loop delivers about 16 KiB of the head's page in each iteration, and serves requests in
 * between.
 *
 * <p>A session that got a net or a report in an epoch is told when that epoch settles. So are all
 * others on a loop with up to 128 subscriptions. With more, the others are told with their progress
 * messages or, if they get none, once in {@code ceil(subscriptions / 128)} epochs. Nets, settled
 * epochs and progress messages are written with low priority.
 *
 * <p>If the shards' open epoch proves that the head's epoch has settled, and no ledger replica
 * delivers it for 5 s, the subscribed sessions are sent to another gateway.
 */
final class NetsFeed {
  // Cursors share a catch-up page if they are this close. Others take turns.
  private static final int MAX_SHARED_PAGE_EPOCHS = 50;
  // The members of a catch-up page get a page for each of them in a row, up to this many. Otherwise
  // cursors that keep arriving would move the start of each page back.
  private static final int MAX_PAGES_PER_TURN = 32;
  // A catch-up page has one unit of size for each member, up to this many.
  private static final int MAX_CATCH_UP_PAGE_FACTOR = 4;
  // The head advances by one page in each round trip, which must hold all that settled meanwhile.
  private static final int HEAD_PAGE_FACTOR = 16;

  // With the default page size, a part holds about 7,000 rows. Each part also visits every cursor.
  private static final int PARTS_PER_PAGE = 2;
  private static final int MIN_PART_BYTES_PER_CURSOR = 16;

  // Bounds the mean number of socket writes per epoch to sessions that had no part in it.
  private static final int IDLE_NOTICES_PER_EPOCH = 128;

  private static final int LEADER_POLL_INTERVAL_TICKS = 30;
  private static final int MAX_STALLED_TICKS = 50;
  private static final String STALLED_MESSAGE =
      "this gateway cannot read settled epochs from the ledger; connect to another";

  private final LoopContext context;
  private final LedgerPoller headPoller;
  private final LedgerPoller catchUpPoller;
  private final LedgerPoller archivePoller;
  private final LedgerPoller leaderPoller;
  private final DeferredTask catchUpTask;
  private final PageScheduler<NetsCursor> pageScheduler =
      new PageScheduler<>(
          cursor -> cursor.getSubscription().getSession(),
          cursor -> cursor.getPosition().epoch(),
          Comparator.comparing(NetsCursor::getPosition),
          (epoch, otherEpoch) -> Math.abs(epoch - otherEpoch) <= MAX_SHARED_PAGE_EPOCHS);
  private final SubscriberIndex<NetsCursor> cursorsByFirm;
  // The one that has waited longest for a catch-up page comes first.
  private final SequencedMap<Subscription, NetsCursor> cursors = new LinkedHashMap<>();
  // Subscriptions whose start waits for the ledger's settled or archived epoch.
  private final Set<Subscription> unresolved = new LinkedHashSet<>();
  private final NetsReader rows = new NetsReader();
  private @Nullable NetsPosition head;
  private List<NetsCursor> turnMembers = List.of();
  private int remainingTurnPageCount;
  private long newestFilterVersion;
  private long tickCount;
  private int stalledTickCount;
  private boolean dismissing;

  NetsFeed(LoopContext context) {
    this.context = context;
    headPoller = new LedgerPoller(context);
    catchUpPoller = new LedgerPoller(context);
    archivePoller = new LedgerPoller(context);
    leaderPoller = new LedgerPoller(context);
    catchUpTask = new DeferredTask(context.loop(), this::pollCatchUpPage);
    cursorsByFirm = new SubscriberIndex<>(context.cluster().firmCount(), new NetsCursor[0]);
    headPoller.requestSettledEpoch(this::startHead);
  }

  /** Gives "now" or "oldest" its position, as soon as the ledger has answered. */
  void resolveStart(Subscription subscription) {
    long epoch = subscription.getNetsStartEpoch();
    if (epoch >= 0) {
      return;
    }
    // Nothing is archived before the first epoch has settled.
    if (head != null && (epoch == Subscribe.FROM_NOW || head.epoch() == 1)) {
      subscription.resolveNetsStart(head.epoch() - 1);
    } else {
      unresolved.add(subscription);
      pollArchivedEpoch();
    }
  }

  void addSubscription(Subscription subscription) {
    long settledEpoch = subscription.getNetsStartEpoch();
    if (subscription.getRequest().settledEpoch() < 0) {
      subscription.getSession().sendEpochSettled(settledEpoch);
    }
    NetsCursor cursor = new NetsCursor(subscription, settledEpoch, ++newestFilterVersion);
    cursors.put(subscription, cursor);
    cursorsByFirm.addSubscriber(cursor, subscription.getFirms(ReportTopic.NETS));

    if (isBehindHead(cursor)) {
      requestCatchUpPage();
    }
  }

  void removeSubscription(Subscription subscription) {
    unresolved.remove(subscription);
    NetsCursor cursor = cursors.remove(subscription);
    if (cursor != null) {
      cursorsByFirm.removeSubscriber(cursor, subscription.getFirms(ReportTopic.NETS));
    }
  }

  /** See {@link NetsCursor#announceCompleteEpoch}. */
  OptionalLong announceCompleteEpoch(Subscription subscription) {
    NetsCursor cursor = cursors.get(subscription);
    return cursor == null ? OptionalLong.empty() : cursor.announceCompleteEpoch();
  }

  void requestCatchUpPage() {
    catchUpTask.requestRun();
  }

  void onTick() {
    headPoller.onTick();
    catchUpPoller.onTick();
    archivePoller.onTick();
    leaderPoller.onTick();
    if (++tickCount % LEADER_POLL_INTERVAL_TICKS == 0) {
      leaderPoller.redirectToLeader(headPoller);
    }
    if (isHeadSettled() && !dismissing && ++stalledTickCount >= MAX_STALLED_TICKS) {
      dismissSessions();
    }
  }

  /** A shard seals at most {@link Limits#MAX_LAG_EPOCHS} beyond the last settled epoch. */
  private boolean isHeadSettled() {
    long headEpoch = head == null ? context.epochs().getLowestOpenEpoch() : head.epoch();
    return context.epochs().getHighestOpenEpoch() - 1 - Limits.MAX_LAG_EPOCHS >= headEpoch;
  }

  private void dismissSessions() {
    stalledTickCount = 0;
    dismissing = true;
    List<Session> sessions =
        Stream.concat(cursors.keySet().stream(), unresolved.stream())
            .map(Subscription::getSession)
            .toList();
    new SessionDrain(context.loop(), sessions, STALLED_MESSAGE, () -> dismissing = false).runStep();
  }

  private void startHead(long settledEpoch) {
    // Requests forwarded before the ledger first answered may have settled already.
    NetsPosition start =
        NetsPosition.atStartOf(Math.min(settledEpoch + 1, context.epochs().getLowestOpenEpoch()));
    head = start;
    List<Subscription> waiting = List.copyOf(unresolved);
    unresolved.clear();
    waiting.forEach(this::resolveStart);
    pollHead(start);
    // A poll started without a head may be for a cursor in the future, and would never end.
    catchUpPoller.cancelRequest();
    requestCatchUpPage();
  }

  /** An answer serves only the subscriptions that preceded its request. */
  private void pollArchivedEpoch() {
    if (head == null || unresolved.isEmpty() || !archivePoller.isIdle()) {
      return;
    }
    List<Subscription> waiting = List.copyOf(unresolved);
    LongConsumer onAnswer =
        archivedEpoch -> {
          for (Subscription subscription : waiting) {
            if (unresolved.remove(subscription)) {
              subscription.resolveNetsStart(archivedEpoch);
            }
          }
          pollArchivedEpoch();
        };
    archivePoller.requestPage(
        NetsPosition.atStartOf(1),
        FirmSet.EMPTY,
        context.limits().pageBytes(),
        onAnswer,
        _ -> onAnswer.accept(0));
  }

  private void pollHead(NetsPosition from) {
    stalledTickCount = 0;
    head = from;
    long coveredVersion = newestFilterVersion;
    headPoller.requestPage(
        from,
        cursorsByFirm.getFirms(),
        HEAD_PAGE_FACTOR * context.limits().pageBytes(),
        archivedEpoch -> {
          pollHead(NetsPosition.atStartOf(archivedEpoch + 1));
          skipArchivedEpochs(archivedEpoch);
        },
        page ->
            deliverHeadParts(from, new ArrayDeque<>(NetsPagePart.splitPage(page)), coveredVersion));
  }

  /** Delivers one part in each loop iteration, so that requests and results pass in between. */
  private void deliverHeadParts(NetsPosition from, Deque<NetsPagePart> parts, long coveredVersion) {
    int partBytes =
        Math.max(
            context.limits().pageBytes() / PARTS_PER_PAGE,
            MIN_PART_BYTES_PER_CURSOR * cursors.size());
    NetsPagePart part = NetsPagePart.removePrefix(parts, partBytes);
    if (!parts.isEmpty()) {
      head = part.next();
      context.loop().execute(() -> deliverHeadParts(part.next(), parts, coveredVersion));
    } else {
      pollHead(part.next());
    }
    List<NetsCursor> members = new ArrayList<>(cursors.values());
    members.removeIf(cursor -> cursor.getFilterVersion() > coveredVersion);
    deliverParts(from, List.of(part), members);
  }

  private void pollCatchUpPage() {
    List<NetsCursor> members = catchUpPoller.isIdle() ? selectCatchUpMembers() : List.of();
    if (members.isEmpty()) {
      return;
    }
    FirmBits firms = new FirmBits();
    for (NetsCursor member : members) {
      firms.addFirms(member.getSubscription().getFirms(ReportTopic.NETS));
      cursors.putLast(member.getSubscription(), member);
    }
    NetsPosition from = Collections.min(members.stream().map(NetsCursor::getPosition).toList());
    catchUpPoller.requestPage(
        from,
        firms.toFirmSet(),
        Math.min(members.size(), MAX_CATCH_UP_PAGE_FACTOR) * context.limits().pageBytes(),
        this::skipArchivedEpochs,
        page ->
            pageScheduler.chargePage(deliverParts(from, NetsPagePart.splitPage(page), members)));
  }

  private void skipArchivedEpochs(long archivedEpoch) {
    for (NetsCursor cursor : List.copyOf(cursors.values())) {
      if (cursor.getPosition().epoch() <= archivedEpoch) {
        cursor.getSubscription().refuseArchivedCursor();
        removeSubscription(cursor.getSubscription());
      }
    }
    requestCatchUpPage();
  }

  private List<NetsCursor> selectCatchUpMembers() {
    turnMembers =
        --remainingTurnPageCount > 0
            ? turnMembers.stream().filter(this::canContinueTurn).toList()
            : List.of();
    if (turnMembers.isEmpty()) {
      turnMembers =
          pageScheduler.selectMembers(cursors.values().stream().filter(this::isBehindHead));
      remainingTurnPageCount = Math.min(turnMembers.size(), MAX_PAGES_PER_TURN);
    }
    return turnMembers;
  }

  private boolean canContinueTurn(NetsCursor cursor) {
    Subscription subscription = cursor.getSubscription();
    return cursors.containsKey(subscription)
        && isBehindHead(cursor)
        && subscription.getSession().canReceivePage();
  }

  private boolean isBehindHead(NetsCursor cursor) {
    return head == null || cursor.getPosition().compareTo(head) < 0;
  }

  /** Delivers consecutive {@code parts} as one page, and returns the number of their rows. */
  private int deliverParts(NetsPosition from, List<NetsPagePart> parts, List<NetsCursor> members) {
    NetsPosition next = parts.getLast().next();
    members.forEach(member -> member.beginPage(from, next));
    int rowCount = parts.stream().mapToInt(this::deliverRows).sum();
    int idleIntervalEpochs = Math.ceilDiv(cursors.size(), IDLE_NOTICES_PER_EPOCH);
    members.forEach(member -> member.endPage(next, idleIntervalEpochs));
    requestCatchUpPage();
    return rowCount;
  }

  private int deliverRows(NetsPagePart part) {
    int rowCount = 0;
    rows.wrap(part.rows(), part.offset(), part.length());
    while (rows.nextFirm()) {
      NetsCursor[] subscribers = cursorsByFirm.getSubscribers(rows.getFirm());
      boolean metered = subscribers.length > CredentialLimits.MAX_UNMETERED_SUBSCRIBERS;
      int firmRowCount = 0;
      for (NetsCursor cursor : subscribers) {
        if (firmRowCount > 0) {
          rows.rewindFirm();
        }
        firmRowCount = Math.max(firmRowCount, cursor.offerFirm(part.epoch(), rows, metered));
      }
      while (firmRowCount == 0 && rows.nextRow()) {
        rowCount++;
      }
      rowCount += firmRowCount;
    }
    return rowCount;
  }
}
