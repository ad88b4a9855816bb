// Package meter asks the Linux kernel what processes and their TCP connections
// have used, so that a node's costs do not rest on the node's own word.
package meter

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// clockTick is the unit of times in /proc: USER_HZ is 100 on every architecture.
const clockTick = 10 * time.Millisecond

// Process returns a process's CPU time, user and system, and its resident
// bytes, which include the pages of its program that others share.
func Process(pid int) (cpu time.Duration, resident uint64, err error) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, 0, err
	}
	// The numbers are those of proc(5). Field 2, the name, can hold anything.
	const firstAfterName, utime, stime, rss = 3, 14, 15, 24
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= rss-firstAfterName {
		return 0, 0, fmt.Errorf("/proc/%d/stat is too short: %q", pid, stat)
	}
	field := func(number int) uint64 {
		value, _ := strconv.ParseUint(string(fields[number-firstAfterName]), 10, 64) // The kernel prints digits.
		return value
	}
	return time.Duration(field(utime)+field(stime)) * clockTick, field(rss) * uint64(os.Getpagesize()), nil
}

// Machine returns the time that all cores have been at work since the machine started, and all their time.
// Time that a virtual machine's host kept from it counts as work.
func Machine() (busy, all time.Duration, err error) {
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		return 0, 0, err
	}
	var user, nice, system, idle, iowait, irq, softirq, steal time.Duration
	if _, err := fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal); err != nil {
		return 0, 0, fmt.Errorf("reading /proc/stat: %w", err)
	}
	busy = (user + nice + system + irq + softirq + steal) * clockTick
	return busy, busy + (idle+iowait)*clockTick, nil
}
