package codec

// HasSuffix reports whether optional fields follow at the end of a message: for an
// encoder if isSet, and for a decoder if input remains.
func (c *Codec) HasSuffix(isSet bool) bool {
	if c.Decoding() {
		return len(c.Buffer()) > 0
	}
	return isSet
}
