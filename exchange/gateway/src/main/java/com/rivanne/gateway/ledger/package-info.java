/**
 * A gateway's connections to the ledger.
 *
 * <h2>Credentials</h2>
 *
 * <p>A gateway stores no credential. It reads the changes from the ledger's leader once a second.
 */
package com.rivanne.gateway.ledger;
