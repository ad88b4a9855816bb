// Package e2e tests small networks of real tallyfold processes against bad
// input, crashes and bad disks, and has tallylab check the promises under
// load, faults and liars. It has only tests.
package e2e
