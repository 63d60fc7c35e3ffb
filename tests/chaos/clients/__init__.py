"""The clients of a run, which record every call to Tidepool's public interfaces."""
