package com.rivanne.gateway.feed;

import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.ReportReader;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.link.MatchingLink;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.Subscription;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.transport.Connection;
import com.rivanne.transport.DeferredTask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.ToLongFunction;

/**
 * Delivers one shard's reports to a loop's subscriptions, in order and without gap or repeat.
 * Loop-owned. A subscription is in one of three states:
 *
 * <ul>
 *   <li><i>joining</i>, until a feed frame shows that the leader's filter covers it;
 *   <li><i>lagging</i>, while its cursor is behind the feed, and served from pages of history and
 *       then from the {@link FeedBacklog};
 *   <li><i>live</i>, and served from the feed until that skips a range or the session is congested.
 * </ul>
 */
public final class ShardFeed {
  private static final long UNKNOWN_POSITION = Subscribe.FROM_NOW;
  private static final int PAGE_TIMEOUT_TICKS = 50;
  private static final int BACKLOG_PAGE_COUNT = 32;

  // A page has one unit of size for each member, and doubles while one stays behind. After a
  // gateway's loss, a busy firm gets one page in each pass of the leader, which can take seconds.
  private static final int MAX_PAGE_FACTOR = 512;

  // Subscriptions share a page if their cursors are this close, which is as far as a leader scans
  // for one. Others take turns.
  private static final long MAX_SHARED_PAGE_DISTANCE = 1 << 25;
  // About one scan of a leader.
  private static final long SCAN_SEQUENCES = 1 << 18;

  private final LoopContext context;
  private final int shard;
  private final LeaderTracker leader;
  private final ReportSubscribers subscribers;
  private final DeferredTask pageTask;
  private final PageScheduler<Subscription> pageScheduler;
  // In order of filter version.
  private final SequencedSet<Subscription> joining = new LinkedHashSet<>();
  // With the feed's position when each fell behind, after which the frames hold its reports. The
  // one that has waited longest for a page comes first.
  private final Map<Subscription, Long> lagging = new LinkedHashMap<>();
  private final FeedBacklog backlog;
  // Those for which the page in flight was requested; empty if there is none.
  private final List<Subscription> pageMembers = new ArrayList<>();
  private long pageId;
  private int pageAgeTicks;
  private int pageReportCount;
  private int pageFactor = 1;
  private long position = UNKNOWN_POSITION;
  private long highestLiveCursor;
  private boolean allAtPosition;
  private long filterVersion;
  private long openEpoch;
  private long archivedSequence;

  public ShardFeed(
      LoopContext context, int shard, LeaderTracker leader, ReportSubscribers subscribers) {
    this.context = context;
    this.shard = shard;
    this.leader = leader;
    this.subscribers = subscribers;
    backlog = new FeedBacklog(BACKLOG_PAGE_COUNT * context.limits().pageBytes());
    pageTask = new DeferredTask(context.loop(), this::sendPageRequest);
    ToLongFunction<Subscription> cursorGetter = subscription -> subscription.getCursor(shard);
    pageScheduler =
        new PageScheduler<>(
            Subscription::getSession,
            cursorGetter,
            Comparator.comparingLong(cursorGetter),
            this::canSharePage);
  }

  /** Returns the report sequence through which the feed has been delivered. */
  long getPosition() {
    return position;
  }

  long getOpenEpoch() {
    return openEpoch;
  }

  boolean coversSubscription(Subscription subscription) {
    return filterVersion >= subscription.getFilterVersion();
  }

  void addSubscription(Subscription subscription) {
    joining.add(subscription);
  }

  void startSubscription(Subscription subscription) {
    if (subscription.getRequest().reportSequences()[shard] < 0) {
      sendProgress(subscription);
    }
    requestPage();
  }

  void removeSubscription(Subscription subscription) {
    joining.remove(subscription);
    lagging.remove(subscription);
  }

  void sendProgress(Subscription subscription) {
    long cursor = subscription.getCursor(shard);
    if (subscription.isLive(shard)) {
      subscription.getSession().sendProgress(shard, Math.max(cursor, position), openEpoch);
    } else if (cursor >= 0) {
      subscription.getSession().sendProgress(shard, cursor, 0);
    }
  }

  public void setArchivedSequence(long sequence) {
    archivedSequence = Math.max(archivedSequence, sequence);
  }

  void requestPage() {
    if (!lagging.isEmpty()) {
      pageTask.requestRun();
    }
  }

  public void onNewLeader() {
    joining.forEach(this::resolveCursor);
    startNextPage();
  }

  public void onTick() {
    // Otherwise a shard without a leader would withhold the other shards' reports.
    if (leader.getConnection() == null) {
      joining.forEach(this::resolveCursor);
    }
    if (pageMembers.isEmpty() || ++pageAgeTicks >= PAGE_TIMEOUT_TICKS) {
      startNextPage();
    }
  }

  public void onFeedFrame(MatchingLink source, ReportReader frame) {
    // A new leader's filter can trail the old one's. Its frames may then lack selected reports.
    if (!leader.isLatestLink(source) || frame.getFilterVersion() < filterVersion) {
      return;
    }
    if (frame.getAfterSequence() > position) {
      skipGap(frame.getAfterSequence());
    }
    if (frame.getFilterVersion() > filterVersion) {
      filterVersion = frame.getFilterVersion();
      admitJoiningSubscriptions();
    }
    // Then no report needs a look at its subscriptions' cursors.
    allAtPosition =
        joining.isEmpty()
            && subscribers.areAllStarted()
            && lagging.isEmpty()
            && highestLiveCursor <= position;
    deliverLiveReports(frame);
    position = Math.max(position, frame.getThroughSequence());
    if (lagging.isEmpty()) {
      backlog.resetTo(position);
    } else {
      backlog.finishFrame(position);
    }
    if (frame.getOpenEpoch() > openEpoch) {
      openEpoch = frame.getOpenEpoch();
      context.epochs().recordOpenEpoch(openEpoch);
    }
  }

  public void onPage(ReportReader frame) {
    if (frame.getPageId() != pageId || pageMembers.isEmpty()) {
      return;
    }
    pageAgeTicks = 0;
    pageMembers.removeIf(member -> !lagging.containsKey(member));
    pageMembers.forEach(member -> member.setReceivingPage(true));
    while (frame.hasNextReport()) {
      deliverPageReport(readReport(frame));
    }
    // A client that stopped within this frame has a gap before the next.
    List<Subscription> receivers = new ArrayList<>();
    for (Subscription member : pageMembers) {
      if (member.isReceivingPage()) {
        member.setReceivingPage(false);
        member.advanceCursor(shard, frame.getThroughSequence());
        receivers.add(member);
      } else {
        releaseMember(member);
      }
    }
    pageMembers.clear();
    pageMembers.addAll(receivers);
    boolean isAnyBehind = !pageMembers.stream().allMatch(this::hasReachedBacklog);
    if (isAnyBehind && !frame.endsPage() && !hasNearerCursor(frame.getThroughSequence())) {
      return;
    }
    // The rest of a larger page would be wasted on a client that stopped within this one.
    pageFactor = isAnyBehind ? Math.min(2 * pageFactor, MAX_PAGE_FACTOR) : 1;
    finishPage();
    // A leader that lacks the range answers with an empty one, and is asked again at the next tick.
    if (frame.getThroughSequence() > frame.getAfterSequence()) {
      requestPage();
    }
  }

  private boolean canSharePage(long cursor, long otherCursor) {
    return Math.abs(cursor - otherCursor) <= MAX_SHARED_PAGE_DISTANCE
        && !isMuchNearer(Math.max(cursor, otherCursor), Math.min(cursor, otherCursor));
  }

  private boolean isMuchNearer(long cursor, long pageSequence) {
    return PageRequest.isMuchNearer(position - cursor, position - pageSequence, SCAN_SEQUENCES);
  }

  /** Returns whether a subscription with a much shorter gap waits for the page in flight. */
  private boolean hasNearerCursor(long pageSequence) {
    return lagging.keySet().stream()
        .anyMatch(
            waiting ->
                isMuchNearer(waiting.getCursor(shard), pageSequence)
                    && waiting.isStarted()
                    && !hasReachedBacklog(waiting)
                    && waiting.getSession().canReceivePage()
                    && !pageMembers.contains(waiting));
  }

  /** Replays the backlog to the members that have reached it, and releases all members. */
  private void finishPage() {
    long replayedSequence = position;
    for (Subscription member : pageMembers) {
      if (hasReachedBacklog(member)) {
        member.setReceivingPage(true);
        replayedSequence = Math.min(replayedSequence, member.getCursor(shard));
      }
    }
    if (replayedSequence < position) {
      backlog.replayReports(replayedSequence, this::deliverPageReport);
    }
    pageScheduler.chargePage(pageReportCount);
    pageReportCount = 0;
    pageMembers.forEach(this::releaseMember);
    pageMembers.clear();
  }

  private boolean hasReachedBacklog(Subscription subscription) {
    long cursor = subscription.getCursor(shard);
    return cursor >= Objects.requireNonNull(lagging.get(subscription))
        && backlog.isCompleteAfter(cursor);
  }

  /** A member that is still receiving has had the whole backlog too. */
  private void releaseMember(Subscription member) {
    if (member.isReceivingPage()) {
      member.setReceivingPage(false);
      member.advanceCursor(shard, position);
    }
    Long lagPosition = lagging.remove(member);
    classifySubscription(member);
    lagging.replace(member, lagPosition);
  }

  private PackedReport readReport(ReportReader reader) {
    PackedReport report = reader.readPackedReport();
    if (report.getKind() == ReportKind.FILL) {
      context.epochs().recordFillEpoch(report.getEpoch());
    }
    return report;
  }

  private void deliverLiveReports(ReportReader frame) {
    while (frame.hasNextReport()) {
      if (allAtPosition && frame.getAfterSequence() == position) {
        subscribers.forwardReports(frame.getRecords());
      }
      if (frame.hasNextReport()) {
        PackedReport report = readReport(frame);
        if (report.getSequence() > position) {
          deliverLiveReport(report);
        }
      }
    }
  }

  private void deliverLiveReport(PackedReport report) {
    Subscription[] receivers = subscribers.getSubscribers(report);
    boolean missed = false;
    for (Subscription subscription : receivers) {
      if (!allAtPosition && !subscription.isLive(shard)) {
        missed = true;
      } else if ((allAtPosition || isAfterCursor(subscription, report))
          && !trySendReport(subscription, report, receivers.length)) {
        startLagging(subscription);
        missed = true;
      }
    }
    if (missed) {
      backlog.addReport(report);
    }
  }

  private void deliverPageReport(PackedReport report) {
    pageReportCount++;
    Subscription[] receivers = subscribers.getSubscribers(report);
    for (Subscription subscription : receivers) {
      if (subscription.isReceivingPage()
          && isAfterCursor(subscription, report)
          && !trySendReport(subscription, report, receivers.length)) {
        subscription.setReceivingPage(false);
      }
    }
  }

  private boolean isAfterCursor(Subscription subscription, PackedReport report) {
    return report.getSequence() > subscription.getCursor(shard);
  }

  /** Returns false, with the cursor just before {@code report}, if the session must wait. */
  private boolean trySendReport(
      Subscription subscription, PackedReport report, int subscriberCount) {
    Session session = subscription.getSession();
    if (!subscription.isStarted()
        || session.checkCongestion()
        || (subscriberCount > CredentialLimits.MAX_UNMETERED_SUBSCRIBERS
            && !session.chargeReports(1))) {
      subscription.advanceCursor(shard, report.getSequence() - 1);
      return false;
    }
    session.sendReport(report);
    return true;
  }

  private void skipGap(long newPosition) {
    joining.forEach(this::resolveCursor);
    for (Subscription subscription : subscribers.getSubscriptions()) {
      if (subscription.isLive(shard)) {
        subscription.advanceCursor(shard, position);
        startLagging(subscription);
      }
    }
    position = newPosition;
    backlog.resetTo(position);
  }

  private void admitJoiningSubscriptions() {
    while (!joining.isEmpty() && coversSubscription(joining.getFirst())) {
      Subscription subscription = joining.removeFirst();
      resolveCursor(subscription);
      if (!subscription.checkArchivedReports(shard, archivedSequence)) {
        continue;
      }
      classifySubscription(subscription);
      sendProgress(subscription);
    }
  }

  /**
   * Gives "from now" and "oldest" their positions. This is also done before a gap or a leader
   * change, either of which could hide the reports of a request that followed the subscription.
   */
  private void resolveCursor(Subscription subscription) {
    if (position != UNKNOWN_POSITION) {
      subscription.resolveCursor(shard, position, archivedSequence);
    }
  }

  private void classifySubscription(Subscription subscription) {
    if (subscription.getCursor(shard) >= position) {
      subscription.setLive(shard, true);
      highestLiveCursor = Math.max(highestLiveCursor, subscription.getCursor(shard));
    } else {
      startLagging(subscription);
    }
  }

  private void startLagging(Subscription subscription) {
    subscription.setLive(shard, false);
    allAtPosition = false;
    lagging.put(subscription, position);
    requestPage();
  }

  /** Stops waiting for the page in flight, if there is one, and asks for the next. */
  private void startNextPage() {
    pageMembers.clear();
    requestPage();
  }

  private void sendPageRequest() {
    Connection connection = leader.getConnection();
    if (connection == null || !pageMembers.isEmpty()) {
      return;
    }
    pageMembers.addAll(
        pageScheduler.selectMembers(
            lagging.keySet().stream()
                .filter(Subscription::isStarted)
                .filter(member -> member.checkArchivedReports(shard, archivedSequence))));
    if (pageMembers.isEmpty()) {
      return;
    }
    // A session that was only congested needs nothing from the leader.
    if (pageMembers.stream().allMatch(this::hasReachedBacklog)) {
      finishPage();
      requestPage();
      return;
    }
    pageAgeTicks = 0;
    pageFactor = Math.clamp(pageMembers.size(), pageFactor, MAX_PAGE_FACTOR);
    new PageRequest(shard, ++pageId, pageFactor * context.limits().pageBytes(), listPageParts())
        .send(connection);
  }

  /** Selects each firm's reports from the lowest cursor of its own subscribers. */
  private List<PageRequest.Part> listPageParts() {
    FirmBits fillFirms = new FirmBits();
    FirmBits orderEventFirms = new FirmBits();
    List<PageRequest.Part> parts = new ArrayList<>();
    List<Subscription> members = new ArrayList<>(pageMembers);
    members.sort(Comparator.comparingLong(member -> member.getCursor(shard)));
    for (Subscription member : members) {
      ReportSelection selection =
          new ReportSelection(
              fillFirms.addMissingFirms(member.getFirms(ReportTopic.FILLS)),
              orderEventFirms.addMissingFirms(member.getFirms(ReportTopic.ORDER_EVENTS)));
      if (parts.isEmpty() || !selection.equals(ReportSelection.EMPTY)) {
        parts.add(new PageRequest.Part(member.getCursor(shard), selection));
      }
    }
    return parts;
  }
}
