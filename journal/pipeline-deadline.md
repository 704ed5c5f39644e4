# One deadline for a pipeline
