//go:build !linux

package service

func bornAt(string) int64 { return 0 }
