package com.rivanne.simulation.history;

import com.rivanne.protocol.FirmSet;
import com.rivanne.simulation.history.Restriction.Period;

/**
 * Credit limits that the operator has set, until its next change of them.
 *
 * @param maxGross 0 without that limit
 * @param maxNet 0 without that limit
 * @param grossBound the bound of the gross exposure that the operator's command has stated
 * @param netBound the same for the long and the short exposure
 * @param possible from the start of the command to the success of the next
 * @param certain from the success of the command to the start of the next
 */
public record CreditPeriod(
    FirmSet firms,
    long maxGross,
    long maxNet,
    long grossBound,
    long netBound,
    Period possible,
    Period certain) {}
