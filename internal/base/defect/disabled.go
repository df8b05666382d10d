//go:build !defects

package defect

const isBuiltIn = false
