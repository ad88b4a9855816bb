//go:build !streams

package sim

// refusedBurst is how many deliveries a second are more than twelve peers on one core take.
const refusedBurst = 10_000
