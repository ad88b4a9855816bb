// Package quiet reads and writes connections without waking Go's monitor thread.
//
// An ordinary system call wakes that thread, in case the call should block. A
// socket's never does, yet for an idle process the waking costs more than the call.
package quiet
