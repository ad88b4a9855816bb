//go:build !linux

package access

import (
	"net/http"
	"time"
)

// Waited is zero, since only Linux tells how long a request lay in its socket.
func Waited(*http.Request) time.Duration { return 0 }
