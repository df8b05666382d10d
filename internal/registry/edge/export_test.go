package edge

const MaxCheckAge = maxCheckAge
