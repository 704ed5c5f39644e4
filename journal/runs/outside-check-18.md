# The eighteenth check from outside
