// Command now prints the Unix time.
package main

import (
	"os"
	"strconv"
	"time"
)

func main() { _, _ = os.Stdout.WriteString(strconv.FormatInt(time.Now().Unix(), 10)) }
