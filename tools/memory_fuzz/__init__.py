"""Runs random wide, deep and large plans on workers that audit their memory."""
