package clustertest

import (
	"os"
	"runtime"
	"strconv"
)

// CoresVariable names the environment variable in which CI gives the number of the machine's cores.
const CoresVariable = "TALLYLAB_MACHINE_CORES"

// MachineCores is what a test sizes its network by. CI keeps each job to a few cores, which must not shrink that.
func MachineCores() int {
	if cores, err := strconv.Atoi(os.Getenv(CoresVariable)); err == nil {
		return cores
	}
	return runtime.NumCPU()
}
