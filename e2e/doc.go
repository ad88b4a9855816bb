// Package e2e tests small networks of real tallyfold processes against bad
// input, crashes and bad disks. It has only tests.
//
// The promises under load and with liars are tallylab's to check.
package e2e
