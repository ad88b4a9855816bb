package thrift

import "os"

// FitMail is Start for a process that reads mail. Its heap is so small that it would be collected after every twenty messages.
func FitMail() {
	if os.Getenv("GOGC") == "" {
		paceCollector(collection{})
	}
}
