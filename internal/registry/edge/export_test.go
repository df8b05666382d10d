package edge

import "time"

const MaxCheckAge, IdleCheckInterval = maxCheckAge, 100 * time.Millisecond

func init() { idleCheckInterval, pushedPartTimeout = IdleCheckInterval, time.Minute }
