package service

import (
	"fmt"
	"time"
)

// maxEpoch is the longest with which authorities work. Their rounds, and their waits for each other, are shares of it.
const maxEpoch = time.Hour

// CheckEpoch says why authorities could not run a new network with epochs of this length.
func CheckEpoch(epoch time.Duration) error {
	if epoch > maxEpoch {
		return fmt.Errorf("authorities cannot run epochs of %v, since their votes slow down with the epoch; "+
			"choose at most 1h, or keep the default", epoch)
	}
	return nil
}
