/** Client sessions: their state, their share of the limits and their lifetime. */
package com.rivanne.gateway.session;
