package com.rivanne.protocol.wire;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReferenceData;

/**
 * A gateway's answer to a valid {@link Logon}.
 *
 * @param tradingDay a number from 0 to 65,534 that new requests must carry
 */
public record LogonAccepted(int tradingDay, FirmSet permittedFirms, ReferenceData referenceData) {}
