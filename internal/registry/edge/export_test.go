package edge

import "time"

const MaxCheckAge = maxCheckAge

func init() { idleCheckInterval = 100 * time.Millisecond }
